//! The state as release 0.1 stored it. These types must never change; the current ones may.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::Deserialize;
use spectra::LabId;

use super::Subject;
use super::deposits::Deposits;
use super::lab::Step;
use crate::{RecordedDeposit, Revocation};

#[derive(Deserialize)]
pub struct State {
    revision: u64,
    labs: BTreeMap<LabId, Lab>,
    lab_ids: BTreeMap<String, LabId>,
    researchers: BTreeMap<String, Researcher>,
    changes: BTreeMap<u64, Subject>,
    revocations: BTreeMap<u64, Revocation>,
}

#[derive(Deserialize)]
struct Lab {
    name: String,
    contact: String,
    revoked: bool,
    retired: Vec<u32>,
    steps: VecDeque<Step>,
    deposits: Vec<RecordedDeposit>,
    running_hash: [u8; 32],
    spectra: u64,
}

#[derive(Deserialize)]
struct Researcher {
    token_hash: [u8; 32],
    revoked: bool,
    revision: u64,
}

// Whatever later releases have added starts from its default.
#[allow(clippy::needless_update)]
impl From<State> for super::State {
    fn from(old: State) -> super::State {
        let State { revision, labs, lab_ids, researchers, changes, revocations } = old;
        let labs = labs.into_iter().map(|(id, lab)| (id, Arc::new(lab.into()))).collect();
        let researchers = (researchers.into_iter())
            .map(|(name, Researcher { token_hash, revoked, revision })| {
                (name, super::Researcher { token_hash, revoked, revision, ..Default::default() })
            })
            .collect();
        super::State {
            revision,
            labs,
            lab_ids,
            researchers,
            changes,
            revocations: revocations.into(),
            ..Default::default()
        }
    }
}

impl From<Lab> for super::Lab {
    fn from(old: Lab) -> super::Lab {
        let Lab { name, contact, revoked, retired, steps, deposits, running_hash, spectra } = old;
        let (new, deposits) = (super::Lab::named(name), Deposits::unsealed(deposits, running_hash));
        let mut lab = super::Lab { contact, revoked, retired, steps, deposits, spectra, ..new };
        // They were stored as plain text. The lab will send them again, sealed.
        lab.deposits.erase_names();
        lab
    }
}
