//! `spectramesh lab`: what a lab holds, who has searched it, and what it is to deposit by itself.

pub mod approve;
pub mod deposit_context;
pub mod deposits;
pub mod doctor;
pub mod entry;
pub mod log;
mod namesake_runs;
pub mod settle;
pub mod watch;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a lab's deposits.
    Deposits(deposits::Arguments),
    /// Show the run and the scan of a hit or a sighting.
    Entry(entry::Arguments),
    /// Show or correct the contexts of a lab's deposits: organism, tissue, place, time and more.
    Context(Box<deposit_context::Arguments>),
    /// List who searched a lab.
    Log(log::Arguments),
    /// After a restore, say which of two files keeps a number, or accept a loss.
    Settle(settle::Arguments),
    /// Deposit the files that appear in a folder.
    Watch(Box<watch::Arguments>),
    /// List the files that `lab watch` holds back, and approve or decline them.
    Approve(approve::Arguments),
    /// Say what is wrong with the lab's node on this machine, and what to do.
    ///
    /// Run it as the node's user and with the node's HTTPS_PROXY. The node need not run, and nothing
    /// is changed. Exits with 0 if all is well, and with 2 if anything is wrong.
    Doctor(doctor::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Deposits(arguments) => deposits::run(arguments),
            Self::Context(arguments) => deposit_context::run(*arguments),
            Self::Doctor(arguments) => doctor::run(arguments),
            Self::Entry(arguments) => entry::run(arguments),
            Self::Log(arguments) => log::run(arguments),
            Self::Settle(arguments) => settle::run(arguments),
            Self::Watch(arguments) => watch::run(*arguments),
            Self::Approve(arguments) => approve::run(arguments),
        }
    }
}
