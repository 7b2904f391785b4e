//! This crate's private decoders, for the targets in `fuzz/`.

use std::fs;
use std::path::Path;

use spectra::{Bins, LabId};

pub use crate::protocol::{Request, Response};
use crate::raft::SnapshotMeta;
pub use crate::replica::peers::{PeerRequest, PeerResponse};
use crate::state::{Command, State};
use crate::storage::{self, file};
use crate::{NewDeposit, NewLab, NewResearcher, Reading, SealedName};

const LAB: LabId = LabId(1);

fn commands() -> Vec<Command> {
    let (name, mut bins) = (|| "name".to_owned(), Bins::default());
    bins.insert(50_000_000, 2);
    let deposit =
        NewDeposit { digest: [1; 32], name: SealedName(vec![3]), reading: Reading::of(5), bins };
    vec![
        Command::AddLabs(vec![NewLab { id: LAB, name: name(), contact: name() }]),
        Command::AddResearchers(vec![NewResearcher { name: name(), token_hash: [2; 32] }]),
        Command::RecordDeposit { lab: LAB, deposit },
        Command::RetireDeposit { lab: name(), number: 1 },
        Command::RevokeCertificate(5),
    ]
}

fn small_state() -> State {
    let mut state = State::default();
    commands().into_iter().for_each(|command| _ = state.apply(command).unwrap());
    state
}

/// The input is requests, end to end. A command that panicked would stop every replica for good.
pub fn messages(mut bytes: &[u8]) {
    let _ = postcard::from_bytes::<Response>(bytes);
    let _ = postcard::from_bytes::<PeerRequest>(bytes);
    let _ = postcard::from_bytes::<PeerResponse>(bytes);
    let mut state = small_state();
    while let Ok((request, rest)) = postcard::take_from_bytes(bytes) {
        bytes = rest;
        let command = match request {
            Request::ForLab(era, change) => Command::ForLab { lab: LAB, era, change },
            Request::Administer(command) => command,
            Request::DepositPage { after } => {
                let _ = state.ledger(LAB, after);
                continue;
            }
            _ => continue,
        };
        let _ = command.validate().and_then(|()| state.apply(command));
    }
    for lab in state.changes_since(0, usize::MAX).labs {
        assert!(lab.new_bins.iter().all(|bin| bin < spectra::bins::COUNT));
        assert!(lab.retired.iter().all(|number| (1..=lab.deposits).contains(number)));
    }
    let mut copy: State = postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()).unwrap();
    copy.rebuild_lookups();
    assert_eq!(copy.roster(), state.roster());
}

pub fn message_seeds() -> Vec<Vec<u8>> {
    let encode = |command| postcard::to_stdvec(&Request::Administer(command)).unwrap();
    commands().into_iter().map(encode).collect()
}

/// The input is a format's number, and then the snapshot's record and the log's, each after its
/// length. They are given valid checksums. What a snapshot's state holds is trusted beyond that, so
/// it is opened here and not used.
pub fn files(bytes: &[u8], folder: &Path) {
    let Some((&format, mut rest)) = bytes.split_first() else { return };
    let header = file::header_of(1 + u32::from(format) % file::VERSION);
    let mut files = [header.clone(), header];
    for place in std::iter::once(0).chain(std::iter::repeat(1)) {
        let Ok((record, after)) = postcard::take_from_bytes::<&[u8]>(rest) else { break };
        file::push_encoded(&mut files[place], record);
        rest = after;
    }
    let _ = (storage::state_in(bytes), storage::state_in(&files[0]));
    fs::write(folder.join("snapshot"), &files[0]).unwrap();
    fs::write(folder.join("log"), [&files[1], rest].concat()).unwrap();
    let _ = storage::open(folder);
}

pub fn file_seeds() -> Vec<Vec<u8>> {
    let state = small_state();
    let record = (
        SnapshotMeta::default(),
        &state,
        storage::Lineage::default(),
        state.sealed_parts(),
        &state.era_ends,
        state.numberings(),
        &state.starts,
    );
    let snapshot = postcard::to_stdvec(&record).unwrap();
    vec![postcard::to_stdvec(&(file::VERSION as u8 - 1, snapshot)).unwrap()]
}
