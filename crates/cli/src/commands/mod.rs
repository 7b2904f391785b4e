//! One file per command. Each has its `Arguments` and a `run`.

mod admin;
#[cfg(feature = "testbed")]
mod bench;
#[cfg(feature = "testbed")]
mod bench_lab;
#[cfg(feature = "testbed")]
mod bench_mesh;
#[cfg(feature = "testbed")]
mod bench_scale;
#[cfg(feature = "testbed")]
mod chaos;
#[cfg(feature = "testbed")]
mod demo;
mod deposit;
mod follow;
mod identify;
mod inspect;
mod join;
mod lab;
mod leave;
mod login;
mod lookup;
mod node;
mod openapi;
mod policy;
mod releases;
mod search;
mod seen;
mod status;
mod token;
#[cfg(feature = "testbed")]
mod up;
mod withdraw;

use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    // For researchers.
    /// Search MS/MS spectra across every lab of a mesh.
    Search(Box<search::Arguments>),
    /// Identify a run's peptides and proteins, with q-values and a report.
    Identify(Box<identify::Arguments>),
    /// List the labs that have seen each spectrum, with how often and since when.
    Seen(Box<search::Arguments<seen::Options>>),
    /// List the labs that hold a peptide, or parts of some proteins, with their counts of spectra and their contacts.
    Lookup(Box<lookup::Arguments>),
    /// Keep searching new deposits for a file's spectra or proteins, and print each new match once.
    Follow(Box<follow::Arguments>),
    /// Get a token by logging in at your consortium's provider, and save it for commands and Python.
    Login(login::Arguments),

    // For a lab's operator.
    /// Join a mesh with an invitation, and start the lab's node.
    Join(join::Arguments),
    /// Make a curator's token, and the hash that the lab's configuration lists.
    Token,
    /// Add files to a lab's library.
    Deposit(Box<deposit::Arguments>),
    /// List a lab's deposits or who searched it, or deposit the files that appear in a folder.
    #[command(subcommand)]
    Lab(lab::Command),
    /// Show or change who may search a lab, and with which options.
    Policy(Box<policy::Arguments>),
    /// Take deposits back, and have the lab's nodes erase them.
    Withdraw(withdraw::Arguments),
    /// Take a lab out of the mesh permanently.
    Leave(leave::Arguments),
    /// Count a file's spectra and list what is wrong with it.
    Inspect(inspect::Arguments),

    // For whoever runs the mesh.
    /// Start a small mesh, search it, and show the ranked matches.
    #[cfg(feature = "testbed")]
    Demo(demo::Arguments),
    /// Start a whole mesh on this machine, one process for each node.
    #[cfg(feature = "testbed")]
    Up(Box<up::Arguments>),
    /// Run one node from its configuration file.
    Node(node::Arguments),
    /// Show the directory, the tiers and the labs.
    Status(status::Arguments),
    /// Create a mesh, invite labs, add researchers, and revoke any of them.
    Admin(admin::Arguments),

    // For developers.
    /// Measure one lab, or a whole mesh.
    #[cfg(feature = "testbed")]
    Bench(bench::Arguments),
    /// Inject random faults into a mesh under load, and check every promise.
    #[cfg(feature = "testbed")]
    Chaos(chaos::Arguments),
    /// Print the OpenAPI description of the HTTP API.
    Openapi(openapi::Arguments),
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::Admin(arguments) => admin::run(arguments),
            Self::Join(arguments) => join::run(arguments),
            Self::Status(arguments) => status::run(arguments),
            Self::Token => token::run(),
            #[cfg(feature = "testbed")]
            Self::Bench(arguments) => bench::run(arguments),
            #[cfg(feature = "testbed")]
            Self::Chaos(arguments) => chaos::run(arguments),
            Self::Search(arguments) => search::run(*arguments),
            Self::Identify(arguments) => identify::run(*arguments),
            Self::Seen(arguments) => search::run(*arguments),
            Self::Login(arguments) => login::run(arguments),
            Self::Lookup(arguments) => lookup::run(*arguments),
            Self::Follow(arguments) => follow::run(*arguments),
            Self::Deposit(arguments) => deposit::run(*arguments),
            Self::Lab(command) => command.run(),
            Self::Policy(arguments) => policy::run(*arguments),
            Self::Withdraw(arguments) => withdraw::run(arguments),
            Self::Leave(arguments) => leave::run(arguments),
            #[cfg(feature = "testbed")]
            Self::Demo(arguments) => demo::run(arguments),
            #[cfg(feature = "testbed")]
            Self::Up(arguments) => up::run(*arguments),
            Self::Inspect(arguments) => inspect::run(arguments),
            Self::Node(arguments) => node::run(arguments),
            Self::Openapi(arguments) => openapi::run(arguments),
        }
    }
}
