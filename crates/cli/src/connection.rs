//! The flags that say which gateway or lab a command talks to, and as whom.
//!
//! A flag that was typed is obeyed or refused, and never ignored: a withdrawal at another lab than
//! the one that was named cannot be undone. The environment only fills in what was not typed, so it
//! is read here. If clap read it, its values would look like flags.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use api::MeshFile;
use client::Credentials;
use client::login::SavedLogin;

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// The folder of a mesh that `spectramesh up` started, in place of --url and --token.
    #[arg(long, value_name = "DIR")]
    mesh: Option<PathBuf>,
    /// The address of a gateway to search, or of a lab to deposit at. Give several to fail over.
    /// With --mesh, it chooses among that mesh's addresses [env: SPECTRAMESH_URL]
    #[arg(long, value_delimiter = ',')]
    url: Vec<String>,
    /// A researcher's token to search, or a curator's to deposit. By default, a researcher has that of
    /// `spectramesh login` [env: SPECTRAMESH_TOKEN]
    #[arg(long, conflicts_with = "mesh", allow_hyphen_values = true)]
    token: Option<String>,
    /// The mesh's certificate authority, as PEM. The system's are trusted too
    /// [env: SPECTRAMESH_CA]
    #[arg(long, value_name = "FILE")]
    ca: Option<PathBuf>,
    /// For how long to keep trying while nothing succeeds.
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    retry_for: u64,
}

impl Connection {
    /// With --mesh, as the named researcher or else the first.
    pub fn to_gateways(&self, researcher: Option<&str>) -> anyhow::Result<Credentials> {
        self.resolve(researcher.map(|_| "--researcher"), true, |mesh| {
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
        self.resolve(name.map(|_| "--lab"), false, |mesh| {
            let example = &mesh.labs.first().context("the mesh has no labs")?.name;
            let name = name.with_context(|| format!("name the lab, as in --lab {example}"))?;
            let lab = (mesh.lab(name)).with_context(|| {
                format!("the mesh has no lab {name}; its names are like {example}")
            })?;
            Ok(Credentials::new(lab.urls().to_vec(), &lab.token))
        })
    }

    /// `choosing_flag` is one that was typed, and that `choose` obeys.
    fn resolve(
        &self,
        choosing_flag: Option<&str>,
        is_researcher: bool,
        choose: impl Fn(&MeshFile) -> anyhow::Result<Credentials>,
    ) -> anyhow::Result<Credentials> {
        let mut credentials = match (&self.mesh, choosing_flag) {
            (Some(dir), _) => {
                let mesh = MeshFile::load(dir)?;
                let chosen = Credentials { authority: mesh.authority.clone(), ..choose(&mesh)? };
                self.narrow(chosen)?
            }
            (None, Some(flag)) => bail!(
                "{flag} works only with --mesh DIR; add that, or leave {flag} out and give --url \
                 and --token"
            ),
            (None, None) => self.without_mesh(is_researcher)?,
        };
        credentials.authority = self.ca.clone().or(credentials.authority);
        credentials.time_limit = Duration::from_secs(self.retry_for);
        Ok(credentials)
    }

    /// Keeps only the nodes that --url names, if it names any.
    fn narrow(&self, all: Credentials) -> anyhow::Result<Credentials> {
        for url in &self.url {
            ensure!(
                all.urls.iter().any(|known| known == url.trim_end_matches('/')),
                "with --mesh, --url can only be among {}, and {url} is not",
                all.urls.join(", ")
            );
        }
        Ok(if self.url.is_empty() { all } else { Credentials { urls: self.url.clone(), ..all } })
    }

    /// A researcher who gives no token has that of their login, for its own gateways.
    fn without_mesh(&self, is_researcher: bool) -> anyhow::Result<Credentials> {
        let exported = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
        let urls = (!self.url.is_empty())
            .then(|| self.url.clone())
            .or_else(|| Some(exported("SPECTRAMESH_URL")?.split(',').map(String::from).collect()));
        let token = self.token.clone().or_else(|| exported("SPECTRAMESH_TOKEN"));
        let authority = std::env::var_os("SPECTRAMESH_CA").filter(|path| !path.is_empty());
        let authority = authority.map(PathBuf::from);
        if is_researcher
            && token.is_none()
            && let Some(login) = SavedLogin::find(urls.clone())?
        {
            return Ok(Credentials { authority: authority.or(login.authority), ..login });
        }
        let urls = urls.context("no mesh was named; give --mesh DIR, or --url and --token")?;
        let token = token.context("give your token with --token, or in SPECTRAMESH_TOKEN")?;
        Ok(Credentials { authority, ..Credentials::new(urls, &token) })
    }
}
