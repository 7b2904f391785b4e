//! The state's versions 1 to 4. Every tie that they knew becomes a link.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;

use super::Memory;
use crate::commands::lab::watch::fingerprint::Fingerprint;
use crate::commands::lab::watch::marks::{Digest, of_files};

/// Version 1 had only `sent` and `withdrawn`.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct State {
    /// From a run's name, bytes or content to its deposits.
    sent: BTreeMap<Digest, BTreeSet<Digest>>,
    /// From a deposit, or the bytes of a file that was left, to its files.
    sources: BTreeMap<Digest, Vec<Source>>,
    side_by_side: BTreeMap<Digest, BTreeSet<Digest>>,
    fingerprints: BTreeMap<Digest, Fingerprint>,
    unanswered: BTreeMap<Digest, bool>,
    saved: BTreeMap<Digest, BTreeSet<Digest>>,
    withdrawn: BTreeSet<Digest>,
}

#[derive(Deserialize)]
struct Source {
    run: Digest,
    spectra: File,
    table: Option<File>,
}

#[derive(Deserialize)]
struct File {
    content: Digest,
}

impl From<State> for Memory {
    fn from(old: State) -> Memory {
        let State { sent, sources, side_by_side, fingerprints, unanswered, saved, withdrawn } = old;
        // Their era is not known, and so is never the present one.
        let unanswered =
            unanswered.into_iter().map(|(it, is_open)| (it, is_open.then(String::new)));
        let mut memory = Memory {
            unanswered: unanswered.collect(),
            fingerprints,
            saved,
            withdrawn,
            ..Memory::default()
        };
        for (one, others) in sent.iter().chain(&side_by_side) {
            others.iter().for_each(|other| _ = memory.link(one, other));
        }
        for (deposit, all) in &sources {
            for Source { run, spectra, table } in all {
                memory.link(&spectra.content, run);
                memory.link(&spectra.content, deposit);
                memory.link(
                    &of_files(&spectra.content, table.as_ref().map(|it| &it.content)),
                    deposit,
                );
            }
        }
        memory
    }
}
