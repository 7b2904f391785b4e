//! `admin found`.

use std::path::{Path, PathBuf};

use admin::{FoundedNode, Founding};

#[derive(clap::Args)]
pub struct Found {
    /// The description of the machines, in TOML.
    description: PathBuf,
    /// The folder to write into. It gets a folder for each machine, with one for each of its nodes.
    #[arg(long, value_name = "DIR", default_value = "machines")]
    out: PathBuf,
}

impl Found {
    /// Returns the nodes that got a key.
    pub async fn run(self, folder: &Path) -> anyhow::Result<Vec<String>> {
        let Founding { is_new, nodes, gateways, home, warnings } =
            admin::found(folder, &self.description, &self.out).await?;
        if is_new {
            println!("Founded a mesh in {}. Back it up, and keep it secret.", folder.display());
        }
        for FoundedNode { name, address, has_new_key, .. } in &nodes {
            let written = if *has_new_key { "a new key" } else { "keeps its key" };
            println!("  {name:24} {address:32} {written}");
        }
        println!(
            "Copy what is in {}/HOST into {} on each host, and then delete it here.",
            self.out.display(),
            home.display()
        );
        if nodes.iter().any(|node| !node.has_new_key) {
            println!(
                "To give a node another key, revoke its certificate, and repeat this command."
            );
        }
        println!("Researchers will use SPECTRAMESH_URL={}", gateways.join(","));
        warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        Ok(nodes.into_iter().filter(|node| node.has_new_key).map(|node| node.name).collect())
    }
}
