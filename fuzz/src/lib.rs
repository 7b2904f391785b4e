//! A fuzz target for every decoder of messages and of files. README.md says how to run them.
//!
//! A target hands its bytes to a decoder, and whatever that accepts to the code that would use it.
//! Checksums are added here, so that the fuzzer reaches what lies behind them. Private decoders are
//! reached through their crate's module `fuzzing`.

// The invariants that `formats` shares with its own tests know it by this name.
extern crate formats as spectramesh_formats;

mod disk_index;
mod index_files;
mod lab_files;
mod saved_results;
mod search_frames;
mod sheet_search;
mod texts;

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

pub struct Target {
    pub name: &'static str,
    /// Must return for any bytes.
    check: fn(&[u8]),
    /// Valid inputs, made by the encoders, so that they follow the formats.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// The most CPU time that one input may take, in a build with every check.
    cpu_limit: Duration,
}

impl Target {
    /// # Panics
    /// If the input does harm, or is slow. A slow one runs again, since a first run fills tables.
    pub fn run(&self, bytes: &[u8]) {
        let is_quick = || {
            let began = thread_cpu_time();
            (self.check)(bytes);
            thread_cpu_time() - began <= self.cpu_limit
        };
        assert!(is_quick() || is_quick(), "the input takes over {:?} of CPU", self.cpu_limit);
    }
}

fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it counts up from zero")
}

const fn target(name: &'static str, check: fn(&[u8]), seeds: fn() -> Vec<Vec<u8>>) -> Target {
    Target { name, check, seeds, cpu_limit: Duration::from_secs(2) }
}

pub const TARGETS: &[Target] = &[
    target("tls_records", net::fuzzing::tls_records, net::fuzzing::tls_seeds),
    target("certificates", net::fuzzing::certificates, net::fuzzing::certificate_seeds),
    target("frames", frames, Vec::new),
    target("search_down", search_frames::down, search_frames::down_seeds),
    target("search_link", search_frames::link, search_frames::link_seeds),
    target("search_up", search_frames::up, search_frames::up_seeds),
    target("directory_messages", directory::fuzzing::messages, directory::fuzzing::message_seeds),
    target("lab_messages", lab::fuzzing::lab_messages, Vec::new),
    target("directory_files", lab_files::directory, directory::fuzzing::file_seeds),
    target("deposit_file", library::fuzzing::deposit_file, lab_files::deposit_seeds),
    target("disk_index", disk_index::check, disk_index::seeds),
    target("index_files", index_files::check, index_files::seeds),
    target("sheet_search", sheet_search::check, sheet_search::seeds),
    target("lab_files", lab_files::accounts, lab_files::account_seeds),
    target("settings", texts::settings, texts::settings_seeds),
    target("search_request", texts::search_request, texts::search_request_seeds),
    target("spectrum_files", texts::spectrum_files, texts::spectrum_file_seeds),
    target("saved_results", saved_results::check, saved_results::seeds),
    Target {
        cpu_limit: Duration::from_millis(100),
        ..target("peptides", texts::peptides, texts::peptide_seeds)
    },
];

/// What lies between TLS and the messages, and the messages of enrolment.
fn frames(bytes: &[u8]) {
    net::fuzzing::frames(bytes);
    net::fuzzing::call::<net::enrolment::SignRequest>(bytes);
    net::fuzzing::call::<net::enrolment::SignReply>(bytes);
    net::fuzzing::stripe_headers(bytes);
}
