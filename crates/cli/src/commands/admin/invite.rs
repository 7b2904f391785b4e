//! `spectramesh admin invite`.

use std::path::PathBuf;

use admin::{AdminFolder, Invitation, InvitationTerms, Invited, Purpose};
use anyhow::bail;

#[derive(clap::Args)]
pub struct Invite {
    lab: String,
    /// The node's name, if the lab runs several; by default the lab's.
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
    /// The lab is a member, or has been invited, and this is a further node of it.
    #[arg(long, conflicts_with = "replace")]
    add_node: bool,
    /// Give a member's node a new key, on its old machine or a new one. Its earlier key is revoked
    /// when the invitation is used.
    #[arg(long)]
    replace: bool,
    /// Shown to researchers beside the lab's hits.
    #[arg(long)]
    contact: Option<String>,
    /// The region that is nearest to the lab. The lab chooses two of its leaves.
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// A leaf aggregator for the lab to begin with. Give two, the nearer first. No other leaf is
    /// then sent the lab's summary.
    #[arg(long, value_name = "ADDRESS")]
    leaf: Vec<String>,
    /// A name or IP address at which the lab's curators reach it from other machines. Repeat the
    /// flag for several.
    #[arg(long)]
    host: Vec<String>,
    /// The address of `admin serve` for this lab, if it differs from the mesh's usual one.
    #[arg(long, value_name = "ADDRESS")]
    registrar: Option<String>,
    /// How long the invitation lasts.
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(1..=365))]
    days: u16,
    /// The file to write; by default NODE.invitation.
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Invite {
    pub async fn write(self, folder: &AdminFolder) -> anyhow::Result<()> {
        let said = self.replace.then_some(Purpose::NewKey);
        let said = said.or(self.add_node.then_some(Purpose::FurtherNode));
        let Invite { lab, node, contact, region, leaf, host, registrar, days, out, .. } = self;
        let is_node_named = node.is_some();
        let node = node.unwrap_or_else(|| lab.clone());
        let out = out.map_or_else(|| usual_file(folder, &lab, &node), Ok)?;
        let terms =
            InvitationTerms { lab, node: node.clone(), is_node_named, contact, hosts: host, days };
        let invited = folder.invite(terms, said, registrar, leaf, region).await?;
        invited.invitation.save(&out)?;
        say_what_it_changes(&invited, &node);
        println!(
            "Send {} to the lab, privately. It works once, within {days} days:",
            out.display()
        );
        println!("  spectramesh join {} --dir DIR", out.file_name().unwrap_or_default().display());
        Ok(())
    }
}

/// Nodes of different labs may bear one name, and another lab's file may not have been sent yet.
fn usual_file(folder: &AdminFolder, lab: &str, node: &str) -> anyhow::Result<PathBuf> {
    let path = PathBuf::from(format!("{node}.invitation"));
    match Invitation::load(&path) {
        Ok(other) if other.lab != lab && folder.awaits(&other)? => bail!(
            "{} is an unused invitation for {}, so nobody was invited; name another file with --out, or \
             delete that one if it has been sent",
            path.display(),
            other.lab
        ),
        _ => Ok(path),
    }
}

fn say_what_it_changes(invited: &Invited, node: &str) {
    let lab = &invited.invitation.lab;
    match invited.purpose {
        Purpose::NewLab => {}
        Purpose::FurtherNode => eprintln!(
            "This adds the node {node} to {lab}. Each of the lab's nodes must list all the others as \
             its peers."
        ),
        Purpose::NewKey if invited.replaces.is_empty() => eprintln!(
            "{lab} is already a member. This gives its node {node} a new key. No live key of that node \
             is known here. If a restore has hidden one, revoke it with `admin revoke-certificate` and \
             the node's old node.pem."
        ),
        Purpose::NewKey if invited.invitation.needs_old_folder => eprintln!(
            "{lab} is already a member. This gives its node {node} a new key, and works only on that \
             node's own --dir. For a new machine, pass --replace."
        ),
        Purpose::NewKey => eprintln!(
            "{lab} is already a member. This gives its node {node} a new key. The present one is \
             revoked when the invitation is used."
        ),
    }
    if invited.purpose == Purpose::NewKey
        && invited.replaces.is_empty()
        && invited.invitation.peers > 0
    {
        eprintln!(
            "The lab's other nodes keep their keys. If this machine takes the place of one, invite it \
             under that node's name."
        );
    }
}
