//! Every replica must have the same state after the same log, however it came by it: live, from a
//! snapshot, or by entries whose names another replica has since erased.

use proptest::prelude::*;

use crate::state::*;
use crate::storage::{Archive, through_snapshot};
use crate::{
    ContextVersion, Dispute, Reading, RecordedDeposit, Restoration, SealedName, Settlement, Side,
};

const LAB: LabId = LabId(0);

fn digest(seed: u32) -> [u8; 32] {
    *blake3::hash(&seed.to_le_bytes()).as_bytes()
}

fn name(counter: u64) -> SealedName {
    let context = (ContextVersion { counter, author: 1 }, &[9; 2][..]);
    SealedName::of_parts(&[7; 2], (counter > 0).then_some(context))
}

fn deposit(seed: u32) -> NewDeposit {
    let mut bins = Bins::default();
    bins.insert(40_000_000 + seed * 2000, 2);
    let (name, reading) = (name(u64::from(seed % 3)), Reading::of(u64::from(seed) + 1));
    NewDeposit { digest: digest(seed), name, reading, bins }
}

#[derive(Clone, Debug)]
enum Event {
    Record(u32),
    Name(u32, u64),
    Withdraw(u32),
    Retire(u32),
    RetireAgain(u32),
    Publish(u32),
    /// So many new records, a withdrawal, and whether it confirms.
    Restore(u32, Option<u32>, bool),
    /// Comes before each `Drop`.
    KeepNames,
    Drop,
    Settle(u32),
    BeginEra,
    Leave,
}

fn event() -> impl Strategy<Value = Event> {
    let (seed, number) = (|| 0..24_u32, || 1..14_u32);
    prop_oneof![
        60 => seed().prop_map(Event::Record),
        20 => (seed(), 0..4_u64).prop_map(|(seed, version)| Event::Name(seed, version)),
        10 => number().prop_map(Event::Withdraw),
        6 => number().prop_map(Event::Retire),
        4 => seed().prop_map(Event::RetireAgain),
        10 => number().prop_map(Event::Publish),
        6 => (0..6_u32, prop::option::of(number()), any::<bool>())
            .prop_map(|(more, withdrawn, confirms)| Event::Restore(more, withdrawn, confirms)),
        4 => Just(Event::Drop),
        3 => number().prop_map(Event::Settle),
        4 => Just(Event::BeginEra),
        1 => Just(Event::Leave),
    ]
}

fn records(state: &State) -> Vec<RecordedDeposit> {
    let mut all = Vec::new();
    while let Some(id) = state.volume_after(LAB, all.len() as u32) {
        let volume = state.recent_volume(id).unwrap();
        let Ok(page) = state.ledger_from(LAB, all.len() as u32, &volume) else { return all };
        all.extend(page.deposits);
    }
    all.extend(state.ledger(LAB, all.len() as u32).into_iter().flat_map(|page| page.deposits));
    all
}

/// As a replica with this state, which may be an old one, would log it.
fn command(state: &State, event: Event, step: u32) -> Command {
    let by_lab = |change| RecordsChange::ByLab(None, change);
    let plain = |change| Command::ForLab { lab: LAB, era: None, change };
    let change = match event {
        Event::Record(seed) => by_lab(LabChange::Record(deposit(seed))),
        Event::Name(seed, version) => by_lab(LabChange::Name(vec![(digest(seed), name(version))])),
        Event::Withdraw(number) => by_lab(LabChange::Withdraw(number)),
        Event::Retire(number) => RecordsChange::Retire(number),
        Event::RetireAgain(seed) => RecordsChange::RetireAgain(vec![digest(seed)]),
        Event::Restore(more, withdrawn, confirms) => {
            let first = state.labs[&LAB].count() + 1;
            let mut lost = Restoration { first, confirms, ..Restoration::default() };
            (0..more).for_each(|new| lost.push(deposit(100 * step + new)));
            lost.withdrawn.extend(withdrawn);
            by_lab(LabChange::Restore(lost, first - 1))
        }
        Event::KeepNames => {
            let volume = state.volume_to_reopen(LAB).and_then(|id| state.recent_volume(id));
            let names = volume.and_then(|volume| state.names_only_in(LAB, &volume).ok());
            by_lab(LabChange::Name(names.unwrap_or_default()))
        }
        Event::Drop => by_lab(LabChange::DropUnpublished),
        Event::Settle(number) => {
            let in_directory = records(state).get(number as usize - 1).map(|it| it.digest);
            let in_directory = in_directory.unwrap_or_default();
            let dispute = Dispute { number, in_directory, in_ledger: digest(99) };
            by_lab(LabChange::Settle(Settlement { dispute, keep: Side::Ledger }))
        }
        Event::Publish(count) => return plain(LabChange::Publish(count)),
        Event::Leave => return plain(LabChange::Leave),
        Event::BeginEra => return Command::BeginEra(Era::numbered(step.into())),
    };
    let mut search = state.search(LAB, &change, Lookup::default());
    while let Some(index) = search.next_volume() {
        search.look_through(&state.recent_volume(VolumeId { lab: LAB, index }).unwrap());
    }
    Command::ChangeRecords { lab: LAB, lookup: search.finish(), change }
}

/// A replica of 0.3.0 brings no record that it has at hand.
fn as_made_by_0_3_0(state: &State, entry: &mut Command) {
    if let Command::ChangeRecords { lookup, .. } = entry {
        lookup.found.retain(|record| state.labs[&LAB].deposits.get(record.number).is_none());
    }
}

/// It also lets go of each record that an entry has brought, unless that is named or retired.
fn apply_as_0_3_0(state: &mut State, entry: Command) -> Outcome {
    let before = state.labs[&LAB].clone();
    let outcome = state.apply(entry);
    let lab = state.lab_mut(LAB);
    for number in 1..=lab.deposits.sealed_count() {
        let is_nameless = lab.deposits.is_at_hand_without_name(number);
        if is_nameless && before.deposits.get(number).is_none() && !lab.retired.contains(&number) {
            lab.deposits.leave_to_volume(number);
        }
    }
    outcome
}

/// Whose hands the entries pass through.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Authors {
    New,
    Old,
}

/// The log, its outcomes, and the state before each entry and after the last.
fn live(events: Vec<(Event, usize)>, authors: Authors) -> (Vec<Command>, Vec<Outcome>, Vec<State>) {
    let mut state = State::default();
    let lab = NewLab { id: LAB, name: "lab".into(), contact: String::new() };
    state.apply(Command::AddLabs(vec![lab])).unwrap();
    state.apply(Command::SetSealKey(SealKey::fresh())).unwrap();
    let (mut log, mut outcomes, mut states) = (Vec::new(), Vec::new(), vec![state.clone()]);
    let events = events.into_iter().flat_map(|(event, lag)| {
        matches!(event, Event::Drop)
            .then_some((Event::KeepNames, 0))
            .into_iter()
            .chain([(event, lag)])
    });
    for (step, (event, lag)) in (1..).zip(events) {
        let asked = &states[log.len().saturating_sub(lag)];
        let mut entry = command(asked, event, step);
        if authors == Authors::Old {
            as_made_by_0_3_0(asked, &mut entry);
        }
        outcomes.push(state.apply(entry.clone()));
        log.push(entry);
        states.push(state.clone());
    }
    (log, outcomes, states)
}

fn events() -> impl Strategy<Value = Vec<(Event, usize)>> {
    prop::collection::vec((event(), prop_oneof![4 => Just(0), 1 => 0..4_usize]), 0..80)
}

/// A replica has applied the log up to `at`, and gets the rest without the names that are erased.
fn assert_erased_entries_end_alike(
    (mut log, outcomes, states): (Vec<Command>, Vec<Outcome>, Vec<State>),
    at: usize,
) {
    let (at, last) = (at % states.len(), states.last().unwrap());
    log.iter_mut().for_each(|it| it.erase_names(|lab, file| last.is_name_erased(lab, file)));
    let mut state = states[at].clone();
    for ((entry, outcome), due) in log.into_iter().zip(outcomes).zip(&states[1..]).skip(at) {
        assert_eq!(state.apply(entry), outcome);
        assert_eq!(state.changes_since(0, usize::MAX), due.changes_since(0, usize::MAX));
        assert_eq!(state.fingerprint(), due.fingerprint());
    }
    assert_eq!((state.roster(), records(&state)), (last.roster(), records(last)));
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_replica_that_goes_on_from_a_snapshot_ends_alike(events in events(), at in any::<usize>()) {
        let (log, outcomes, states) = live(events, Authors::New);
        let at = at % states.len();
        let mut state = through_snapshot(&states[at]);
        for (entry, outcome) in log.into_iter().zip(outcomes).skip(at) {
            prop_assert_eq!(state.apply(entry), outcome);
        }
        prop_assert_eq!(&state, states.last().unwrap());
        prop_assert_eq!(state.fingerprint(), states.last().unwrap().fingerprint());
    }

    #[test]
    fn a_replica_that_gets_erased_entries_ends_alike(events in events(), at in any::<usize>()) {
        for authors in [Authors::New, Authors::Old] {
            assert_erased_entries_end_alike(live(events.clone(), authors), at);
        }
    }

    #[test]
    fn a_whole_log_of_0_3_0_leads_to_the_state_that_it_had(events in events()) {
        let (log, outcomes, states) = live(events, Authors::Old);
        let mut state = states[0].clone();
        for (entry, outcome) in log.into_iter().zip(outcomes) {
            prop_assert_eq!(apply_as_0_3_0(&mut state, entry), outcome);
        }
        prop_assert_eq!(&state, states.last().unwrap());
    }

    #[test]
    fn a_state_that_never_had_a_name_differs_in_names_alone(events in events()) {
        let (log, outcomes, states) = live(events, Authors::Old);
        let mut state = states[0].clone();
        for ((mut entry, outcome), due) in log.into_iter().zip(outcomes).zip(&states[1..]) {
            entry.erase_names(|_, _| true);
            prop_assert_eq!(state.apply(entry), outcome);
            let mut due = due.clone();
            due.lab_mut(LAB).deposits.erase_names();
            prop_assert_eq!(&state, &due);
        }
    }

    #[test]
    fn a_new_record_has_the_name_that_came_with_it_unless_it_is_withdrawn(events in events()) {
        let (log, _, states) = live(events, Authors::New);
        for (mut entry, pair) in log.into_iter().zip(states.windows(2)) {
            entry.erase_names(|lab, file| pair[1].is_name_erased(lab, file));
            let mut given = BTreeMap::new();
            entry.visit_names(|_, file, name| _ = given.insert(*file, name.clone()));
            for new in records(&pair[1]).iter().skip(pair[0].labs[&LAB].count() as usize) {
                prop_assert_eq!(&new.name, &given[&new.digest]);
            }
        }
    }

    #[test]
    fn no_context_gives_way_to_an_earlier_one(events in events()) {
        let (_, _, states) = live(events, Authors::New);
        for (before, after) in states.iter().zip(&states[1..]) {
            for (old, new) in records(before).into_iter().zip(records(after)) {
                if old.digest == new.digest && !after.is_name_erased(LAB, &new.digest) {
                    prop_assert!(old.name.context_version() <= new.name.context_version());
                }
            }
        }
    }
}

/// So a replica that has replayed the log rightly must not give way to a majority that has not.
#[test]
fn replicas_that_all_skipped_a_withdrawal_can_all_lack_a_later_revocation() {
    let removal = [Event::Name(0, 1), Event::Withdraw(1), Event::Leave];
    let events = (0..VOLUME).map(Event::Record).chain(removal).map(|event| (event, 0));
    let (mut log, _, states) = live(events.collect(), Authors::Old);
    let ada = crate::NewResearcher { name: "ada".into(), token_hash: [1; 32] };
    log.push(Command::AddResearchers(vec![ada]));
    let (mut skipped, mut replayed) = (states[0].clone(), states[0].clone());
    for mut entry in log {
        entry.erase_names(|_, _| true);
        let _ = (apply_as_0_3_0(&mut skipped, entry.clone()), replayed.apply(entry));
    }
    let amendment = Amendment::DismissResearcher("ada".into());
    let revoke = Command::Amend { read: replayed.cursor(), amendment };
    assert_eq!(replayed.apply(revoke.clone()), Ok(0));
    assert_eq!(skipped.apply(revoke), Err(DirectoryError::Overtaken));
}

#[test]
fn a_fingerprint_is_the_same_in_every_release_and_shows_the_order_of_withdrawals() {
    let after = |numbers: [u32; 2]| {
        let removals = numbers.map(Event::Withdraw).into_iter().chain([Event::Retire(3)]);
        let events = (0..6).map(Event::Record).chain(removals).map(|event| (event, 0));
        let mut state = live(events.collect(), Authors::New).2.pop().unwrap();
        let researcher = crate::NewResearcher { name: "researcher".into(), token_hash: [1; 32] };
        state.apply(Command::AddResearchers(vec![researcher])).unwrap();
        state.fingerprint()
    };
    let (one, other) = (after([1, 2]), after([2, 1]));
    assert!(one != other && !one.has_more_than(&other) && !other.has_more_than(&one));
    assert_eq!(u128::from_be_bytes(one.digest), 0xd07e9d3010ab53df970a0f719d9c265c);
}

#[test]
fn a_withdrawal_that_is_dropped_neither_erases_nor_shields_the_next_file_of_its_number() {
    let dropped = [Event::Record(0), Event::Withdraw(1), Event::Drop];
    let events = dropped.into_iter().chain((1..=VOLUME).map(Event::Record));
    let events = events.chain([Event::Withdraw(1)]).map(|event| (event, 0));
    let states = live(events.collect(), Authors::New).2;
    let [_, _, first_withdrawn, .., sealed, withdrawn_again] = &states[..] else { panic!() };

    let (folder, id) = (tempfile::tempdir().unwrap(), VolumeId { lab: LAB, index: 0 });
    let archive = Archive::open(folder.path().join("records"), first_withdrawn).unwrap();
    let on_disk = || archive.read(id, sealed.bounds(id).unwrap()).unwrap().unwrap()[0].name.clone();
    archive.write(id, &sealed.recent_volume(id).unwrap()).unwrap();
    assert_eq!(on_disk(), deposit(1).name);
    archive.erase_names(withdrawn_again).unwrap();
    assert_eq!(on_disk(), SealedName::default());
}
