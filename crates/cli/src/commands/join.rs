//! `spectramesh join`: from an invitation to a running lab.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use admin::{Invitation, JoinOutcome, Move, Placement};
use anyhow::{Context, ensure};
use node::config::{LabConfig, NodeConfig};

use super::admin::removal::NOT_EVERYWHERE;
use crate::logging::Logging;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file that the mesh's administrator sent.
    invitation: PathBuf,
    /// Where the node keeps its key, its certificate and its configuration.
    #[arg(long)]
    dir: PathBuf,
    /// Where it keeps its deposits; by default `data` inside --dir.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Where curators deposit: plain HTTP on loopback, HTTPS anywhere else. By default 127.0.0.1:7500.
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<String>,
    /// If the lab runs several nodes: where the others reach this one.
    #[arg(long, value_name = "ADDRESS")]
    peer_listen: Option<String>,
    /// The --peer-listen address of another of the lab's nodes. Repeat the flag for several.
    #[arg(long, value_name = "ADDRESS", requires = "peer_listen")]
    peer: Vec<String>,
    /// Do not send aggregators the summary of the lab's peaks. The lab is then asked more often.
    // Sets `LabConfig::withhold_summary`, which says what it gains and why it is off.
    #[arg(long)]
    withhold_summary: bool,
    /// Dial no leaf but this one, or those of region:NAME, and any that the invitation lists. Repeat
    /// the flag for several.
    #[arg(long, value_name = "NAME")]
    allow_leaf: Option<Vec<String>>,
    /// Write the curators' token into this new private file, and do not print it. Repeating the
    /// command leaves the file as it is.
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The machine that this node replaces is stopped for good. The lab then confirms changes without
    /// waiting until every gateway has shut that machine out.
    #[arg(long)]
    old_machine_is_stopped: bool,
    /// Only set the node up, for a service manager to start.
    #[arg(long)]
    no_start: bool,
    #[command(flatten)]
    logging: Logging,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let invitation = Invitation::load(&arguments.invitation)?;
    let name = invitation.lab.clone();
    let is_listen_given = arguments.listen.is_some();
    let lab = LabConfig {
        http_listen: arguments.listen.unwrap_or_else(|| "127.0.0.1:7500".to_owned()),
        peer_listen: arguments.peer_listen,
        peers: arguments.peer,
        withhold_summary: arguments.withhold_summary,
        allowed_leaves: arguments.allow_leaf,
        ..LabConfig::default()
    };
    let placement =
        Placement { dir: arguments.dir, data_dir: arguments.data_dir, is_listen_given, lab };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let joined = runtime.block_on(admin::join(invitation, placement))?;
    let awaited = runtime.block_on(joined.awaited_nodes(arguments.old_machine_is_stopped))?;
    drop(runtime);
    if let Some(nodes) = &awaited {
        eprintln!("warning: this node has joined, but {}.", directory::describe_handover(nodes));
    }

    let path = joined.config.display();
    match &joined.outcome {
        JoinOutcome::New(token) => {
            let token = match &arguments.token_file {
                Some(file) => {
                    save_token(file, &token.secret).context("the lab has joined; repeat the command with another --token-file to get its token")?;
                    format!("the token in {}.", file.display())
                }
                None => format!("this token, which is shown only now:\n{}", token.secret),
            };
            println!(
                "{name} is a member. Its node's configuration is {path}.\n\
             Every researcher of the mesh may make standard searches of it; `spectramesh policy` \
             changes that.\n\
             Its curators deposit with {token}"
            );
            joined.token_was_shown()?;
        }
        JoinOutcome::NewKey(Move::Made) => println!(
            "{name} is a member again, with a new key. {path} now has the invitation's `leaves` and \
             `region`. Its deposits and its curators' tokens are as they were. If its node is \
             running, restart it."
        ),
        JoinOutcome::NewKey(Move::Declined(reason)) => println!(
            "{name} is a member again, with a new key. {path} keeps its `leaves` and `region`, \
             because the node could not start with the invitation's: {reason:#}. Its deposits and \
             its curators' tokens are as they were. If its node is running, restart it."
        ),
        JoinOutcome::NewKey(Move::NotAsked) => println!(
            "{name} is a member again, with a new key. Its deposits, its curators' tokens and \
             {path} are as they were. If its node is running, restart it."
        ),
        // A service may repeat its first command at every start, also after the file was edited.
        JoinOutcome::Repeated(flags) if !flags.is_empty() => eprintln!(
            "warning: {name} has joined on this invitation before, so nothing was changed in {path}, \
             which does not agree with {}. Edit that file if you want what those flags say.",
            flags.join(", ")
        ),
        JoinOutcome::Repeated(_) => println!(
            "{name} has joined on this invitation before, so nothing was changed in {path}. If \
             its certificate has been revoked since, ask for a new invitation. If its curators' token \
             is lost, `spectramesh token` makes another."
        ),
    }
    if !arguments.no_start {
        arguments.logging.start();
        node::run(&NodeConfig::load(&joined.config)?, None, || mimalloc::collect(true))?;
    } else if awaited.is_some() {
        return Ok(ExitCode::from(NOT_EVERYWHERE));
    }
    Ok(ExitCode::SUCCESS)
}

/// A `join` that was cut short may have written this very token.
fn save_token(file: &Path, token: &str) -> anyhow::Result<()> {
    if let Ok(found) = file.symlink_metadata() {
        let is_free =
            found.is_file() && ["", token].contains(&std::fs::read_to_string(file)?.trim());
        ensure!(is_free, "{} is already there", file.display());
    }
    Ok(net::replace_file_for(files::Access::Secret, file, &format!("{token}\n"))?)
}
