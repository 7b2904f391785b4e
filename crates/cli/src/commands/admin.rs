//! `spectramesh admin`: what a mesh's administrator does.

mod drain;
mod extend_tokens;
mod found;
mod groups;
mod invitations;
mod invite;
mod log;
mod metrics;
mod raise_level;
pub(super) mod removal;
mod researchers;
mod retire;
mod unbind;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use admin::{ActLog, AdminFolder, Settings};
use anyhow::Context;
use directory::Exclusion;
use net::Role;

pub(super) use self::researchers::written;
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
    /// Found a mesh from a description of its machines, or add machines to it.
    ///
    /// It makes the administrator's folder, and each node's key and configuration. The first five
    /// machines get the directory's replicas. A description begins like this:
    ///
    ///   registrar = "admin.example"
    ///
    ///   [[machine]]
    ///   host = "m0.example"
    ///   region = "europe"
    ///   roles = ["regional", "leaf", "gateway"]
    #[command(verbatim_doc_comment)]
    #[allow(rustdoc::broken_intra_doc_links, reason = "the brackets are TOML")]
    Found(found::Found),
    /// Make only a mesh's certificate authority and the administrator's folder. `found` does more.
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
    ///
    /// If the folder has a login.toml, it also gives tokens to researchers who log in.
    Serve {
        /// By default, what the description of the machines says, or else 0.0.0.0:7000.
        #[arg(long, value_name = "ADDRESS")]
        listen: Option<String>,
        /// How long the certificates that it signs last.
        #[arg(long, default_value_t = 365, value_parser = clap::value_parser!(u16).range(1..=3650))]
        days: u16,
        #[command(flatten)]
        logging: Logging,
    },
    /// Serve all that `status` knows to Prometheus, also of labs that have no open port.
    Metrics(metrics::Arguments),
    /// Write an invitation for a new lab, for a further node of a member, or for a node's new key.
    ///
    /// No new machine can join under a member's name, unless --add-node, --replace or the member's own
    /// --contact shows that you mean that member.
    Invite(invite::Invite),
    /// Write an invitation for every new lab in a sheet, or for none if a row is faulty.
    ///
    /// It is safe to repeat. Members, and labs whose invitations still work, are passed over.
    InviteLabs(invitations::InviteLabs),
    /// List the invited labs and nodes that have not joined.
    Invitations(invitations::Invitations),
    /// Give a researcher a token, which is printed once.
    AddResearcher(researchers::Newcomer),
    /// Give a token to everybody in a sheet, or to nobody if a row is faulty. It is safe to repeat.
    ///
    /// With --sync, it exits with 3 if a gateway has not confirmed the revocations, or too few nodes have
    /// saved them. It also exits with 3 if a row or a revocation has not reached its person.
    AddResearchers(researchers::Newcomers),
    /// Let researchers' tokens last longer. Their secrets stay the same.
    ExtendTokens(extend_tokens::ExtendTokens),
    /// List what was done with this folder: when, by whom, and how it ended.
    Log(log::Log),
    /// List the researchers, with their groups and the times at which their tokens end.
    Researchers {
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
    },
    /// Put researchers in a group, which labs can then allow, trust or block as a whole.
    AddToGroup {
        #[command(flatten)]
        members: Members,
        #[command(flatten)]
        lift: groups::Lift,
    },
    /// Take researchers out of a group.
    ///
    /// Exits with 3 if it is recorded, but a gateway has not confirmed it or too few nodes have saved it.
    RemoveFromGroup(Members),
    /// List the groups and their researchers.
    Groups {
        /// Print one JSON object.
        #[arg(long)]
        json: bool,
    },
    /// Revoke a researcher's token, and take them out of all groups.
    ///
    /// Exits with 3 if it is recorded, but a gateway has not confirmed it or too few nodes have saved it.
    /// It also exits with 3 if the person may still log in under another name.
    RevokeResearcher {
        name: String,
        /// Their address at the provider of logins, if no sheet has given it.
        #[arg(long, value_name = "ADDRESS")]
        email: Option<String>,
    },
    /// Take names from the accounts that have logged in under them, and end their tokens.
    ///
    /// Each name keeps its groups, and goes to the next account that logs in with its address. Exits with
    /// 3 if it is recorded, but a gateway has not confirmed it or too few nodes have saved it.
    UnbindAccount(unbind::Unbind),
    /// Leave a lab out of all searches until it is reinstated. Answers list it as `suspended`.
    ///
    /// Exits with 3 if it is recorded, but a gateway has not confirmed it or too few nodes have saved it.
    SuspendLab(LabToRemove),
    /// End a lab's suspension.
    ReinstateLab {
        name: String,
        #[command(flatten)]
        lift: groups::Lift,
    },
    /// Do what `lab settle --accept-loss` does, for a lab whose release lacks that.
    AcceptLoss {
        name: String,
        /// Accept only the loss that `admin log` names so, and no later one.
        #[arg(long, value_name = "WORD")]
        loss: Option<String>,
    },
    /// Remove a lab from the mesh permanently, with all its nodes.
    ///
    /// Exits with 3 if it is recorded, but a gateway has not confirmed it or too few nodes have saved it.
    RevokeLab(LabToRemove),
    /// Shut one node out permanently, and cancel any invitation in its name.
    ///
    /// Exits with 3 if it is recorded, but a gateway has not confirmed it or too few nodes have saved it.
    RevokeCertificate {
        /// The node's name, which covers all its keys so far, or one certificate's file or serial
        /// number, or an unused invitation's file.
        node: String,
    },
    /// Give up a deposit that cannot be restored. Answers then list it as retired.
    ///
    /// Exits with 3 if the retirement is recorded, but nodes that have not heard could still give hits,
    /// or too few nodes have saved it.
    Retire(retire::Retirement),
    /// Check that every removal which the directory has recorded is confirmed. It changes nothing.
    ///
    /// Exits with 3 if a gateway has not confirmed them, or too few nodes have saved them.
    CheckRemovals,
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
    ///
    /// The directory then waits until half of the gateways and aggregators have handed over the
    /// removals that they have saved. `spectramesh status` names those that it waits for.
    Recover {
        /// A slot to continue without. Repeat the flag for several, or leave it out to accept a
        /// majority of empty disks, or a backup whose log is of no use.
        #[arg(long, value_name = "SLOT")]
        without: Vec<usize>,
        /// Stop waiting for the gateways and aggregators that are silent, and count on the others
        /// from now on. A revoked key or token that only they know of works again.
        #[arg(long, conflicts_with = "without")]
        without_keepers: bool,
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
    let (task, log, mut act) = (arguments.task, ActLog::in_folder(&path), log::own_act());
    let only_reads = matches!(
        task,
        Task::Researchers { .. }
            | Task::Groups { .. }
            | Task::Invitations(_)
            | Task::Log(_)
            | Task::Metrics(_)
            | Task::CheckRemovals
    );
    // The registrar logs each lab that it admits.
    let is_act = !only_reads && !matches!(task, Task::Serve { .. });
    // Whoever repeats the log after another restore must not lift a removal that is later still.
    act.command.retain(|word| word != "--lift");
    let note = |act: &_| {
        if is_act && AdminFolder::open(&path).is_ok() {
            log::note(&log, act);
        }
    };
    note(&act);
    let gives_names = matches!(
        task,
        Task::Invite(_)
            | Task::AddResearcher(_)
            | Task::AddResearchers(_)
            | Task::AddToGroup { .. }
    );
    let outcome = match log::refuse_tokens(&act, gives_names, &path) {
        Ok(()) => carry_out(task, &path, &mut act.subjects, &mut act.command).await,
        Err(refusal) => Err(refusal),
    };
    act.outcome = Some(match &outcome {
        Ok(code) if *code == ExitCode::SUCCESS => "done".to_owned(),
        Ok(_) => "done, but not yet everywhere".to_owned(),
        Err(error) => format!("failed: {error:#}"),
    });
    note(&act);
    outcome
}

/// `subjects` gets whom or what the task has changed, where its arguments do not say.
/// The logged `command` gets any argument without which a repeat would do more.
async fn carry_out(
    task: Task,
    path: &Path,
    subjects: &mut Vec<String>,
    command: &mut Vec<String>,
) -> anyhow::Result<ExitCode> {
    let folder = || AdminFolder::open(path);
    let directory = async || folder()?.directory().await;
    let removes = match &task {
        Task::RemoveFromGroup(_)
        | Task::RevokeResearcher { .. }
        | Task::UnbindAccount(_)
        | Task::RevokeCertificate { .. } => true,
        Task::SuspendLab(_) | Task::RevokeLab(_) => true,
        Task::AddResearcher(newcomer) => newcomer.replace,
        Task::AddResearchers(newcomers) => newcomers.replace || newcomers.sync || newcomers.login,
        _ => false,
    };
    let era_of_removal = if removes { Some(folder()?.era().await) } else { None };
    let mut era_of_removal = match (era_of_removal.transpose(), &task) {
        (Err(error), Task::RevokeCertificate { node })
            if let Some(advice) = folder()?.give_up_keys_of_replica(node)? =>
        {
            return Err(error.context(advice));
        }
        (era, _) => era?,
    };
    let mut unreached = Vec::new();
    match task {
        Task::Found(found) => *subjects = found.run(path).await?,
        Task::Init { directory, registrar } => {
            let settings = Settings {
                directory,
                registrar: Some(registrar),
                registrar_listen: None,
                leaves: Vec::new(),
            };
            AdminFolder::found(path, settings)?;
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
            let listen = listen.or(folder()?.settings.registrar_listen);
            let listen = listen.unwrap_or_else(|| "0.0.0.0:7000".to_owned());
            let stop = node::stop_signal()?;
            tokio::select! {
                outcome = admin::serve(folder()?, &listen, days) => outcome?,
                () = stop => {}
            }
        }
        Task::Metrics(metrics) => metrics.serve(folder()?).await?,
        Task::Invite(invite) => invite.write(&folder()?).await?,
        Task::InviteLabs(labs) => *subjects = labs.invite(&folder()?).await?,
        Task::Invitations(list) => list.print(&folder()?).await?,
        Task::ExtendTokens(tokens) => *subjects = tokens.extend(&folder()?).await?,
        Task::AddResearcher(newcomer) => newcomer.add(&folder()?).await?,
        Task::AddResearchers(newcomers) => {
            let is_removal = newcomers.replace || newcomers.sync;
            let report = newcomers.run(&folder()?, subjects, command).await?;
            era_of_removal = era_of_removal.filter(|_| is_removal || !report.ended.is_empty());
            unreached = report.unreached;
        }
        Task::UnbindAccount(unbind) => *subjects = unbind.run(&folder()?, command).await?,
        Task::Log(log) => log.print(&folder()?, &ActLog::in_folder(path))?,
        Task::Researchers { json } => {
            researchers::print(directory().await?.researchers().await?, json)?
        }
        Task::AddToGroup { members: Members { group, researchers }, lift } => {
            let from_group = |name: &String| Exclusion::FromGroup {
                researcher: name.clone(),
                group: group.clone(),
            };
            let add = async || folder()?.add_to_group(&group, &researchers).await;
            lift.grant(&folder()?, researchers.iter().map(from_group), add).await?;
            println!("Added {} to group {group}.", researchers.join(", "));
        }
        Task::RemoveFromGroup(Members { group, researchers }) => {
            groups::remove(&folder()?, &ActLog::in_folder(path), &group, &researchers).await?;
        }
        Task::Groups { json } => print_groups(&directory().await?.roster().await?.groups, json),
        Task::RevokeResearcher { name, email } => {
            if let Some(address) = email {
                folder()?.give_address(&name, &address).await?;
            }
            unreached = folder()?.revoke_researchers(std::slice::from_ref(&name)).await?;
            println!("Revoked the token of {name}.");
        }
        Task::SuspendLab(LabToRemove { name, forgotten }) => {
            folder()?.recall_lab(&name, forgotten).await?;
            directory().await?.set_suspended(&name, true).await?;
            println!(
                "Suspended {name}. `spectramesh admin reinstate-lab {name}` ends the suspension."
            );
        }
        Task::ReinstateLab { name, lift } => {
            let lab =
                directory().await?.roster().await?.labs.into_iter().find(|lab| lab.name == name);
            let reinstate = async || Ok(directory().await?.set_suspended(&name, false).await?);
            lift.grant(&folder()?, lab.map(|lab| Exclusion::Suspension(lab.id)), reinstate).await?;
            println!("Reinstated {name}.");
        }
        Task::AcceptLoss { name, loss } => {
            let directory = directory().await?;
            let lab = directory.roster().await?.labs.into_iter().find(|lab| lab.name == name);
            let lab = lab.ok_or_else(|| anyhow::anyhow!("no lab is named {name}"))?;
            let losses = directory.losses_of(lab.id).await?;
            match (loss, losses.describe()) {
                (None, _) => command.push(format!("--loss={}", losses.name())),
                (Some(meant), Some(lost)) if meant != losses.name() => anyhow::bail!(
                    "nothing was accepted, since {name} has had another loss: it has lost {lost}. \
                     To give that up too, leave out --loss"
                ),
                _ => {}
            }
            let lost = directory.accept(losses).await?.describe();
            println!("{}", super::lab::settle::after_accepting(&name, lost));
        }
        Task::RevokeLab(LabToRemove { name, forgotten }) => {
            folder()?.recall_lab(&name, forgotten).await?;
            directory().await?.revoke_lab(&name).await?;
            println!("Revoked {name}.");
        }
        Task::RevokeCertificate { node } => {
            let serials = folder()?.revoke_certificates(&node).await?;
            subjects.extend(serials.keys().map(u64::to_string));
            for (serial, is_known) in serials {
                println!("Revoked certificate {serial}.");
                if !is_known {
                    eprintln!(
                        "warning: this folder knows no certificate {serial}, and no node has reported \
                         with it. Check the number, unless it was given out after the folder's backup."
                    );
                }
            }
            eprintln!(
                "To repeat this after a restore, give the serial numbers. A name would also cover \
                 the keys that the node gets from now on."
            );
        }
        Task::Retire(retirement) => return retirement.run(&folder()?).await,
        Task::CheckRemovals => {
            let code = removal::finish(&folder()?, folder()?.era().await?).await?;
            if code == ExitCode::SUCCESS {
                println!("Every removal that the directory has recorded is confirmed.");
            }
            return Ok(code);
        }
        Task::Drain(drain) => return drain.run(&folder()?).await,
        Task::RaiseLevel(raise) => raise.run(&folder()?).await?,
        Task::Recover { without_keepers: true, .. } => {
            directory().await?.give_up_silent_keepers().await?;
            println!(
                "The directory goes on without the silent gateways and aggregators. If it was \
                 restored, repeat every removal that was made since the backup. Take a new backup, \
                 since earlier ones still rely on those nodes."
            );
        }
        Task::Recover { without, .. } => {
            directory().await?.force_recovery(without).await?;
            println!(
                "The replicas are allowed to recover during the next 30 s; see `spectramesh \
                 status`."
            );
        }
    }
    let code = match era_of_removal {
        Some(era) => removal::finish(&folder()?, era).await?,
        None => ExitCode::SUCCESS,
    };
    Ok(removal::name_unreached(&unreached, code))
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
