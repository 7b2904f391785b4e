//! The flags that say which gateway or lab a command talks to, and as whom.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use api::MeshFile;
use client::Credentials;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// The folder of a mesh that `spectramesh up` started, in place of --url and --token.
    #[arg(long, value_name = "DIR")]
    mesh: Option<PathBuf>,
    /// The address of a gateway to search, or of a lab to deposit at. Give several to fail over.
    #[arg(long, env = "SPECTRAMESH_URL", value_delimiter = ',')]
    url: Vec<String>,
    /// A researcher's token to search, or a curator's to deposit.
    #[arg(long, env = "SPECTRAMESH_TOKEN", hide_env_values = true, allow_hyphen_values = true)]
    token: Option<String>,
    /// The mesh's certificate authority, as PEM. Without it, the system's are trusted.
    #[arg(long, env = "SPECTRAMESH_CA", value_name = "FILE")]
    ca: Option<PathBuf>,
    /// For how long to keep trying while nothing succeeds.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    retry_for: u64,
}

impl Connection {
    /// With --mesh, as the named researcher or else the first.
    pub fn to_gateways(&self, researcher: Option<&str>) -> anyhow::Result<Credentials> {
        self.resolve(|mesh| {
            let mut researchers = mesh.researchers.iter();
            let researcher = researchers
                .find(|listed| researcher.is_none_or(|name| name == listed.name))
                .context(
                    "the mesh has no such researcher; give --researcher a name from its mesh.json",
                )?;
            let near = &researcher.gateways;
            let far = mesh.gateways.iter().filter(|gateway| !near.contains(gateway));
            Ok(Credentials::new(near.iter().chain(far).cloned().collect(), &researcher.token))
        })
    }

    pub fn to_lab(&self, name: Option<&str>) -> anyhow::Result<Credentials> {
        self.resolve(|mesh| {
            let example = &mesh.labs.first().context("the mesh has no labs")?.name;
            let name = name.with_context(|| format!("name the lab, as in --lab {example}"))?;
            let lab = (mesh.lab(name)).with_context(|| {
                format!("the mesh has no lab {name}; its names are like {example}")
            })?;
            Ok(Credentials::new(lab.urls().to_vec(), &lab.token))
        })
    }

    fn resolve(
        &self,
        choose: impl Fn(&MeshFile) -> anyhow::Result<Credentials>,
    ) -> anyhow::Result<Credentials> {
        let mut credentials = match (&self.mesh, &self.token) {
            (Some(dir), _) => {
                let mesh = MeshFile::load(dir)?;
                Credentials { authority: mesh.authority.clone(), ..choose(&mesh)? }
            }
            _ if self.url.is_empty() => {
                bail!("no mesh was named; give --mesh DIR, or --url and --token")
            }
            (None, None) => bail!("give your token with --token, or in SPECTRAMESH_TOKEN"),
            (None, Some(token)) => Credentials::new(self.url.clone(), token),
        };
        credentials.authority = self.ca.clone().or(credentials.authority);
        credentials.time_limit = Duration::from_secs(self.retry_for);
        Ok(credentials)
    }
}
