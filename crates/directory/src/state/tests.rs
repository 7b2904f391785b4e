mod determinism;

use proptest::prelude::*;
use spectra::{Provenance, Revision};

use super::*;
use crate::protocol::Request;
use crate::storage::through_snapshot;
use crate::{NewResearcher, Reading, Restoration, SealedName, token_hash};

fn with_labs(count: u32) -> State {
    let lab = |id| NewLab { id: LabId(id), name: format!("lab-{id}"), contact: String::new() };
    let mut state = State::default();
    state.apply(Command::AddLabs((0..count).map(lab).collect())).unwrap();
    state
}

fn bins(numbers: impl IntoIterator<Item = u32>) -> Bins {
    let mut bins = Bins::default();
    for number in numbers {
        bins.insert(number % (1 << 17) * 2000, 2 + (number >> 17) as u8);
    }
    bins
}

fn deposit(state: &mut State, lab: u32, bins: Bins) -> u32 {
    let digest = *blake3::hash(&state.revision.to_le_bytes()).as_bytes();
    let deposit = NewDeposit { digest, name: SealedName::default(), reading: Reading::of(1), bins };
    state.apply(Command::RecordDeposit { lab: LabId(lab), deposit }).unwrap()
}

#[derive(Clone, Debug)]
enum Event {
    Deposit { lab: u32, bin: u32 },
    Retire { lab: u32, number: u32 },
    ReadPage { budget: usize },
}

fn event() -> impl Strategy<Value = Event> {
    prop_oneof![
        12 => (0..3u32, 0..200u32).prop_map(|(lab, bin)| Event::Deposit { lab, bin }),
        1 => (0..3u32, 1..20u32).prop_map(|(lab, number)| Event::Retire { lab, number }),
        1 => (0..1500usize).prop_map(|budget| Event::ReadPage { budget }),
    ]
}

/// One of each request that reads or changes the state.
fn requests() -> Vec<Vec<u8>> {
    let (lab, bins) = (|| "lab-1".to_owned(), bins([7, 8, 200_000]));
    let researcher = NewResearcher { name: "ada".into(), token_hash: token_hash("secret") };
    let commands = [
        Command::AddLabs(vec![NewLab { id: LabId(9), name: "new".into(), contact: "a@b".into() }]),
        Command::AddResearchers(vec![researcher]),
        Command::RetireDeposit { lab: lab(), number: 1 },
        Command::RevokeLab(lab()),
        Command::RevokeResearcher("ada".into()),
        Command::RevokeCertificate(5),
    ];
    let deposit =
        NewDeposit { digest: [1; 32], name: SealedName(vec![7; 3]), reading: Reading::of(5), bins };
    let changes = [
        LabChange::Name(vec![(deposit.digest, deposit.name.clone())]),
        LabChange::Restore(
            Restoration {
                first: 1,
                deposits: vec![deposit.clone()],
                bins: deposit.bins.clone(),
                retired: vec![1],
                withdrawn: vec![1],
                confirms: true,
            },
            1,
        ),
        LabChange::Publish(1),
        LabChange::Record(deposit),
        LabChange::Withdraw(1),
        LabChange::Leave,
    ];
    let others = [
        Request::DepositPage { after: 1 },
        Request::Changes { cursor: Cursor { revision: 1, ..Cursor::default() }, page_bytes: 100 },
    ];
    let all = others.into_iter().chain(commands.map(Request::Administer));
    let all = all.chain(changes.map(|change| Request::ForLab(None, change)));
    all.map(|request| postcard::to_stdvec(&request).unwrap()).collect()
}

fn serve(state: &mut State, request: Request) {
    let command = match request {
        Request::ForLab(era, change) => Command::ForLab { lab: LabId(1), era, change },
        Request::Administer(command) => command,
        Request::DepositPage { after } => return drop(state.ledger(LabId(1), after)),
        Request::Changes { cursor, page_bytes } => {
            return drop(state.changes_since(cursor.revision, page_bytes as usize));
        }
        _ => return,
    };
    let _ = command.validate().and_then(|()| state.apply(command));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    /// A command that panicked when applied would stop every replica, at every boot.
    #[test]
    fn damaged_requests_leave_a_state_that_a_gateway_and_a_snapshot_can_hold(
        calls in prop::collection::vec(
            (prop::sample::select(requests()), prop::collection::vec(any::<(usize, u8)>(), 0..4)),
            0..30,
        ),
    ) {
        let mut state = with_labs(3);
        for (mut bytes, changes) in calls {
            let length = bytes.len();
            changes.into_iter().for_each(|(at, byte)| bytes[at % length] = byte);
            postcard::from_bytes(&bytes).into_iter().for_each(|request| serve(&mut state, request));
        }
        for lab in state.changes_since(0, usize::MAX).labs {
            prop_assert!(lab.new_bins.iter().all(|bin| bin < spectra::bins::COUNT));
            // A deposit may be retired before it is published.
            let recorded = state.labs[&lab.id].count();
            prop_assert!(lab.deposits <= recorded);
            prop_assert!(lab.retired.iter().all(|number| (1..=recorded).contains(number)));
        }
        prop_assert_eq!(through_snapshot(&state), state);
    }
}

proptest! {
    #[test]
    fn no_page_gives_a_count_before_its_bins(events in prop::collection::vec(event(), 0..300)) {
        let mut state = with_labs(3);
        let mut deposited = vec![Vec::new(); 3];
        let mut view = vec![(0, Bins::default()); 3];
        let mut revision = 0;
        for event in events.into_iter().chain([Event::ReadPage { budget: usize::MAX }]) {
            match event {
                Event::Deposit { lab, bin } => {
                    deposited[lab as usize].push(bin);
                    deposit(&mut state, lab, bins([bin]));
                }
                Event::Retire { lab, number } => {
                    let _ = state.apply(Command::RetireDeposit { lab: format!("lab-{lab}"), number });
                }
                Event::ReadPage { budget } => {
                    let delta = state.changes_since(revision, budget);
                    prop_assert!(delta.complete || delta.cursor.revision > revision);
                    revision = delta.cursor.revision;
                    for update in delta.labs {
                        let (count, known) = &mut view[update.id.0 as usize];
                        prop_assert!(update.deposits >= *count);
                        prop_assert!(update.retired.iter().all(|each| *each <= update.deposits));
                        *count = update.deposits;
                        known.union_with(&update.new_bins);
                    }
                    for ((count, known), all) in view.iter().zip(&deposited) {
                        let counted = bins(all[..*count as usize].iter().copied());
                        prop_assert!(counted.without(known).is_empty());
                        prop_assert!(!delta.complete || *count as usize == all.len());
                    }
                }
            }
        }
    }
}

#[test]
fn a_poll_carries_only_the_new_bins_of_the_lab_that_changed() {
    let mut state = with_labs(100);
    for round in 0..20 {
        for lab in 0..100 {
            deposit(&mut state, lab, bins(round * 50..round * 50 + 99));
        }
    }
    let seen = state.revision;
    deposit(&mut state, 7, bins([3, 5000]));
    let delta = state.changes_since(seen, usize::MAX);
    assert_eq!(delta.labs.iter().map(|lab| &lab.new_bins).collect::<Vec<_>>(), [&bins([5000])]);
}

#[test]
fn a_lab_with_nearly_every_bin_takes_under_64_kb() {
    let mut state = with_labs(1);
    for residue in 0..1000 {
        deposit(&mut state, 0, bins((residue..spectra::bins::COUNT).step_by(1000)));
    }
    let steps = postcard::to_stdvec(&state.labs[&LabId(0)].steps).unwrap();
    assert!(steps.len() < 64 << 10, "{} bytes", steps.len());
}

#[test]
fn a_revoked_token_stays_revoked_until_it_is_replaced() {
    let add = |token| {
        Command::AddResearchers(vec![NewResearcher {
            name: "ada".into(),
            token_hash: token_hash(token),
        }])
    };
    let mut state = State::default();
    for command in [add("first"), Command::RevokeResearcher("ada".into()), add("first")] {
        state.apply(command).unwrap();
    }
    assert!(state.changes_since(0, usize::MAX).researchers[0].revoked);
    state.apply(add("second")).unwrap();
    let researchers = state.changes_since(0, usize::MAX).researchers;
    assert_eq!((researchers.len(), researchers[0].revoked), (1, false));
}

#[test]
fn a_number_is_not_given_to_a_second_reading_of_its_file() {
    let (mut state, lab) = (with_labs(1), LabId(0));
    let [old, new] =
        [Reading::new(5, Provenance::of(Revision::FIRST)), Reading::of(5)].map(|reading| {
            NewDeposit {
                digest: [1; 32],
                name: SealedName::default(),
                reading,
                bins: Bins::default(),
            }
        });
    let changes = |deposit: NewDeposit| {
        let lost = Restoration { first: 1, deposits: vec![deposit.clone()], ..Default::default() };
        [LabChange::Record(deposit), LabChange::Restore(lost, 0)]
    };
    for change in changes(old) {
        state.apply(Command::ForLab { lab, era: None, change }).unwrap();
    }
    for mut change in changes(new) {
        assert_eq!(state.trim(lab, None, &mut change), None);
        let outcome = state.apply(Command::ForLab { lab, era: None, change });
        assert_eq!(outcome, Err(DirectoryError::OtherRules));
    }
}

#[test]
fn a_mesh_has_no_more_labs_than_a_search_can_name() {
    let mut state = with_labs(MAX_LABS as u32);
    let lab = NewLab { id: LabId(u32::MAX), name: "one-more".into(), contact: String::new() };
    assert!(matches!(state.apply(Command::AddLabs(vec![lab])), Err(DirectoryError::Invalid(_))));
}
