//! `spectramesh admin`: what a mesh's administrator does.

mod drain;
mod raise_level;
mod researchers;
mod retire;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use admin::{AdminFolder, InvitationTerms, Settings};
use anyhow::Context;
use net::Role;

use crate::logging::Logging;

#[derive(clap::Args)]
pub struct Arguments {
    /// The administrator's folder, or the one that `spectramesh up` runs in.
    #[arg(long, global = true, value_name = "DIR", env = "SPECTRAMESH_MESH")]
    mesh: Option<PathBuf>,
    #[command(subcommand)]
    task: Task,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Found a mesh: make its certificate authority and the administrator's folder.
    Init {
        /// The addresses of the 3 or 5 directory replicas, in order of slot.
        #[arg(long, value_name = "ADDRESS", value_delimiter = ',', required = true)]
        directory: Vec<String>,
        /// Where nodes and invited labs will reach `admin serve`.
        #[arg(long, value_name = "ADDRESS")]
        registrar: String,
    },
    /// Make the key and certificate of a directory replica, an aggregator or a gateway.
    Certify {
        role: OwnRole,
        name: String,
        /// A name or IP address at which the node serves HTTPS. Repeat the flag for several.
        #[arg(long)]
        host: Vec<String>,
        /// The folder to write them into.
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Run the registrar, which certifies invited labs and renews certificates.
    Serve {
        #[arg(long, value_name = "ADDRESS")]
        listen: String,
        /// How long the certificates that it signs last.
        #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u16).range(1..=3650))]
        days: u16,
        #[command(flatten)]
        logging: Logging,
    },
    /// Write an invitation for a new lab, or for another node of a member.
    Invite(Invite),
    /// Give a researcher a token, which is printed once.
    AddResearcher(researchers::Newcomer),
    /// List the researchers, with their groups and the times at which their tokens end.
    Researchers {
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
    },
    /// Put researchers in a group, which labs can then allow, trust or block as a whole.
    AddToGroup(Members),
    /// Take researchers out of a group.
    RemoveFromGroup(Members),
    /// List the groups and their researchers.
    Groups {
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
    },
    /// Revoke a researcher's token, and take them out of all groups.
    RevokeResearcher { name: String },
    /// Leave a lab out of all searches until it is reinstated. Answers list it as `suspended`.
    SuspendLab(LabToRemove),
    /// End a lab's suspension.
    ReinstateLab { name: String },
    /// Remove a lab from the mesh permanently, with all its nodes.
    RevokeLab(LabToRemove),
    /// Shut one node out permanently, and cancel any invitation in its name.
    RevokeCertificate {
        /// The node's name, which covers all its keys so far, or one certificate's file or serial
        /// number.
        node: String,
    },
    /// Give up a deposit that cannot be restored. Answers then list it as retired.
    ///
    /// Exits with 3 if the retirement is recorded, but nodes that have not heard could still give hits.
    Retire(retire::Retirement),
    /// Move all labs or leaves off an aggregator or a region, so that stopping it costs nothing.
    ///
    /// It goes on draining after a restart, until --undo. Exits with 3 if some nodes are still there.
    Drain(drain::Drain),
    /// End an upgrade: let the mesh use the new release's options and formats.
    ///
    /// It refuses unless every replica, gateway and aggregator runs, and supports the level. Labs may
    /// be older. Afterwards no node can go back to a release that lacks the level.
    RaiseLevel(raise_level::RaiseLevel),
    /// Restart a directory that refuses to recover. THIS CAN LOSE ACKNOWLEDGED DEPOSITS.
    ///
    /// After a majority has restarted, the directory waits for every slot, since any of them may
    /// hold the only good copy of a deposit's record; and it refuses if most disks are empty. First
    /// try to bring the slots back: one on an empty disk will do. This command goes on without
    /// them. Afterwards, empty a lost slot's disk before it starts again, and repeat the latest
    /// `admin` commands. The labs record their deposits again by themselves.
    Recover {
        /// A slot to continue without. Repeat the flag for several, or leave it out to accept a
        /// majority of empty disks, or a backup whose log is of no use.
        #[arg(long, value_name = "SLOT")]
        without: Vec<usize>,
        #[arg(long, required = true)]
        accept_data_loss: bool,
    },
}

#[derive(clap::Args)]
struct LabToRemove {
    name: String,
    /// The lab joined, under this release, after the backups that were restored. Nothing can then
    /// check its name, so spell it with care.
    #[arg(long)]
    forgotten: bool,
}

#[derive(clap::Args)]
struct Members {
    group: String,
    #[arg(required = true, value_name = "RESEARCHER")]
    researchers: Vec<String>,
}

#[derive(clap::Args)]
struct Invite {
    lab: String,
    /// The node's name, if the lab runs several; by default the lab's.
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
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
    /// The address of `admin serve` for this lab, if it differs from the one given to `admin init`.
    #[arg(long, value_name = "ADDRESS")]
    registrar: Option<String>,
    /// How long the invitation lasts.
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u16).range(1..=365))]
    days: u16,
    /// The file to write; by default NODE.invitation.
    #[arg(long, short, value_name = "FILE")]
    out: Option<PathBuf>,
}

/// A lab's key is never made here.
#[derive(Clone, Copy, clap::ValueEnum)]
enum OwnRole {
    Directory,
    Aggregator,
    Gateway,
    Admin,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let path = arguments
        .mesh
        .context("give the administrator's folder with --mesh, or in SPECTRAMESH_MESH")?;
    let folder = || AdminFolder::open(&path);
    let directory = async || folder()?.directory().await;
    match arguments.task {
        Task::Init { directory, registrar } => {
            let settings = Settings { directory, registrar: Some(registrar), leaves: Vec::new() };
            AdminFolder::found(&path, settings)?;
            println!("Founded a mesh in {}. Back it up, and keep it secret.", path.display());
        }
        Task::Certify { role, name, host, out } => {
            let role = match role {
                OwnRole::Directory => Role::Directory,
                OwnRole::Aggregator => Role::Aggregator,
                OwnRole::Gateway => Role::Gateway,
                OwnRole::Admin => Role::Admin,
            };
            let identity = folder()?.new_identity(role, &name).await?;
            folder()?.certify(&identity, &host, &out)?;
            println!("Wrote the keys of {identity} into {}.", out.display());
        }
        Task::Serve { listen, days, logging } => {
            logging.start();
            let stop = node::stop_signal()?;
            tokio::select! {
                outcome = admin::serve(folder()?, &listen, days) => outcome?,
                () = stop => {}
            }
        }
        Task::Invite(invite) => invite.write(&folder()?).await?,
        Task::AddResearcher(newcomer) => newcomer.add(&folder()?).await?,
        Task::Researchers { json } => {
            researchers::print(directory().await?.researchers().await?, json)?
        }
        Task::AddToGroup(Members { group, researchers }) => {
            folder()?.add_to_group(&group, &researchers).await?;
            println!("Added {} to group {group}.", researchers.join(", "));
        }
        Task::RemoveFromGroup(Members { group, researchers }) => {
            folder()?.remove_from_group(&group, &researchers).await?;
            println!("Removed {} from group {group}.", researchers.join(", "));
        }
        Task::Groups { json } => print_groups(&directory().await?.roster().await?.groups, json),
        Task::RevokeResearcher { name } => {
            folder()?.revoke_researcher(&name).await?;
            println!("Revoked the token of {name}.");
        }
        Task::SuspendLab(LabToRemove { name, forgotten }) => {
            folder()?.recall_lab(&name, forgotten).await?;
            directory().await?.set_suspended(&name, true).await?;
            println!(
                "Suspended {name}. `spectramesh admin reinstate-lab {name}` ends the suspension."
            );
        }
        Task::ReinstateLab { name } => {
            directory().await?.set_suspended(&name, false).await?;
            println!("Reinstated {name}.");
        }
        Task::RevokeLab(LabToRemove { name, forgotten }) => {
            folder()?.recall_lab(&name, forgotten).await?;
            directory().await?.revoke_lab(&name).await?;
            println!("Revoked {name}.");
        }
        Task::RevokeCertificate { node } => {
            let serials = folder()?.revoke_certificates(&node).await?;
            serials.iter().for_each(|serial| println!("Revoked certificate {serial}."));
            eprintln!(
                "To repeat this after a restore, give the serial numbers. A name would also cover \
                 the keys that the node gets from now on."
            );
        }
        Task::Retire(retirement) => return retirement.run(&folder()?).await,
        Task::Drain(drain) => return drain.run(&folder()?).await,
        Task::RaiseLevel(raise) => raise.run(&folder()?).await?,
        Task::Recover { without, .. } => {
            directory().await?.force_recovery(without).await?;
            println!(
                "The replicas are allowed to recover during the next 30 s; see `spectramesh \
                 status`."
            );
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn print_groups(groups: &BTreeMap<String, Vec<String>>, as_json: bool) {
    if as_json {
        println!("{}", serde_json::json!({ "groups": groups }));
    } else if groups.is_empty() {
        println!("There are no groups. `spectramesh admin add-to-group` makes one.");
    } else {
        groups.iter().for_each(|(group, members)| println!("{group}: {}", members.join(", ")));
    }
}

impl Invite {
    async fn write(self, folder: &AdminFolder) -> anyhow::Result<()> {
        let Invite { lab, node, contact, region, leaf, host, registrar, days, out } = self;
        let node = node.unwrap_or_else(|| lab.clone());
        let out = out.unwrap_or_else(|| format!("{node}.invitation").into());
        let terms = InvitationTerms { lab, node, contact, hosts: host, days };
        folder.invite(terms, registrar, leaf, region).await?.save(&out)?;
        println!(
            "Send {} to the lab, privately. It works once, within {days} days:",
            out.display()
        );
        println!("  spectramesh join {} --dir DIR", out.file_name().unwrap_or_default().display());
        Ok(())
    }
}
