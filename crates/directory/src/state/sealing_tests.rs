//! A state that seals its records must behave as one that keeps them all.

use proptest::prelude::*;

use super::deposits::Deposits;
use super::*;
use crate::revocation::SealKey;
use crate::{Reading, RecordedDeposit, Restoration, SealedName, extend_running_hash};

const LAB: LabId = LabId(0);

fn with_lab() -> State {
    let mut state = State::default();
    let lab = NewLab { id: LAB, name: "lab".into(), contact: String::new() };
    state.apply(Command::AddLabs(vec![lab])).unwrap();
    state
}

fn digest(seed: u32) -> [u8; 32] {
    *blake3::hash(&seed.to_le_bytes()).as_bytes()
}

fn deposit(seed: u32) -> NewDeposit {
    let name = SealedName(seed.to_le_bytes().into());
    NewDeposit {
        digest: digest(seed),
        name,
        reading: Reading::of(u64::from(seed) + 1),
        bins: Bins::default(),
    }
}

fn by_lab(change: LabChange) -> RecordsChange {
    RecordsChange::ByLab(None, change)
}

/// A state that leaves each volume to its file at once. The files keep the names that they had.
struct Sealing {
    state: State,
    files: BTreeMap<u32, Volume>,
}

impl Sealing {
    fn new() -> Sealing {
        Sealing { state: with_lab(), files: BTreeMap::new() }
    }

    /// With how many volumes were read for it.
    fn prepare(&self, change: RecordsChange) -> (Command, usize) {
        let (mut search, mut reads) = (self.state.search(LAB, &change, Lookup::default()), 0);
        while let Some(index) = search.next_volume() {
            search.look_through(&self.files[&index]);
            reads += 1;
        }
        (Command::ChangeRecords { lab: LAB, lookup: search.finish(), change }, reads)
    }

    fn apply(&mut self, change: RecordsChange) -> Outcome {
        let outcome = self.state.apply(self.prepare(change).0);
        for id in Vec::from_iter(self.state.recent_volumes()) {
            self.files.insert(id.index, self.state.recent_volume(id).unwrap());
            self.state.leave_to_file(id);
        }
        outcome
    }

    fn record(&mut self, seeds: std::ops::Range<u32>) {
        seeds.for_each(|seed| _ = self.apply(by_lab(LabChange::Record(deposit(seed)))).unwrap());
    }

    fn records(&self) -> Vec<RecordedDeposit> {
        let mut all = Vec::new();
        while let Some(id) = self.state.volume_after(LAB, all.len() as u32) {
            let page = self.state.ledger_from(LAB, all.len() as u32, &self.files[&id.index]);
            all.extend(page.unwrap().deposits);
        }
        all.extend(self.state.ledger(LAB, all.len() as u32).unwrap().deposits);
        all
    }

    fn encoded(&self) -> Vec<u8> {
        postcard::to_stdvec(&(&self.state, self.state.sealed_parts())).unwrap()
    }
}

#[derive(Clone, Debug)]
enum Event {
    Change(RecordsChange),
    /// Sends the records from this number on again, with so many new ones.
    Restore(u32, u32, Vec<u32>),
    SetSealKey,
}

fn event() -> impl Strategy<Value = Event> {
    let (seed, number) = (|| 0..60_u32, || 0..40_u32);
    let rename = |seed| LabChange::Name(vec![(digest(seed), SealedName(vec![7]))]);
    let change = prop_oneof![
        8 => seed().prop_map(|seed| by_lab(LabChange::Record(deposit(seed)))),
        1 => seed().prop_map(move |seed| by_lab(rename(seed))),
        1 => number().prop_map(|number| by_lab(LabChange::Withdraw(number))),
        1 => number().prop_map(RecordsChange::Retire),
        1 => seed().prop_map(|seed| RecordsChange::RetireAgain(vec![digest(seed)])),
    ];
    let withdrawn = prop::collection::vec(number(), 0..3);
    prop_oneof![
        24 => change.prop_map(Event::Change),
        2 => (1..40_u32, 0..6_u32, withdrawn).prop_map(|(a, b, c)| Event::Restore(a, b, c)),
        1 => Just(Event::SetSealKey),
    ]
}

/// As the releases logged it that sealed nothing.
fn plain(change: RecordsChange) -> Command {
    match change {
        RecordsChange::ByLab(era, change) => Command::ForLab { lab: LAB, era, change },
        RecordsChange::Retire(number) => Command::RetireDeposit { lab: "lab".into(), number },
        RecordsChange::RetireAgain(all) => Command::RevokeAgain(
            all.into_iter().map(|digest| Revocation::Retirement(LAB, digest)).collect(),
        ),
        RecordsChange::RetireByDigest(..) => unreachable!("no step of these tests makes one"),
    }
}

proptest! {
    #[test]
    fn sealing_changes_no_outcome_and_no_page(events in prop::collection::vec(event(), 0..120)) {
        let (mut whole, mut sealing, key) = (with_lab(), Sealing::new(), SealKey::fresh());
        for (step, event) in (1..).zip(events) {
            let change = match event {
                Event::Change(change) => change,
                Event::Restore(first, more, withdrawn) => {
                    let known = whole.ledger(LAB, first - 1).unwrap().deposits.into_iter();
                    let known = known.map(|one| NewDeposit { digest: one.digest, ..deposit(0) });
                    let deposits = known.chain((0..more).map(|new| deposit(100 * step + new))).collect();
                    let lost = Restoration { first, deposits, withdrawn, ..Restoration::default() };
                    by_lab(LabChange::Restore(lost, 0))
                }
                Event::SetSealKey => {
                    whole.apply(Command::SetSealKey(key)).unwrap();
                    sealing.state.apply(Command::SetSealKey(key)).unwrap();
                    continue;
                }
            };
            prop_assert_eq!(sealing.apply(change.clone()), whole.apply(plain(change)));
            prop_assert_eq!(sealing.records(), whole.ledger(LAB, 0).unwrap().deposits);
            let state = &sealing.state;
            prop_assert_eq!(state.ledger(LAB, u32::MAX), whole.ledger(LAB, u32::MAX));
            prop_assert_eq!((state.roster(), state.erasures()), (whole.roster(), whole.erasures()));
            prop_assert_eq!(state.changes_since(0, usize::MAX), whole.changes_since(0, usize::MAX));

            let (mut copy, parts): (State, _) = postcard::from_bytes(&sealing.encoded()).unwrap();
            copy.put_back(parts);
            copy.rebuild_lookups();
            prop_assert_eq!(&copy, state);
        }
    }
}

#[test]
fn a_volume_leaves_only_its_running_hash_in_a_snapshot() {
    let mut sealing = Sealing::new();
    sealing.record(0..100 * VOLUME);
    let before = sealing.encoded().len();
    sealing.record(100 * VOLUME..200 * VOLUME);
    assert!(sealing.encoded().len() - before < 100 * 33);
}

#[test]
fn a_search_that_a_new_volume_has_overtaken_records_nothing() {
    let mut sealing = Sealing::new();
    let (late, _) = sealing.prepare(by_lab(LabChange::Record(deposit(0))));
    sealing.record(0..VOLUME);
    assert_eq!(sealing.state.apply(late), Err(DirectoryError::Overtaken));
    assert!(sealing.state.apply(plain(by_lab(LabChange::Record(deposit(0))))).is_err());
    assert_eq!(sealing.records().len(), VOLUME as usize);
}

#[test]
fn only_the_volumes_that_a_lab_has_not_checked_are_read() {
    let mut sealing = Sealing::new();
    sealing.record(0..5 * VOLUME);
    let hash_at =
        |count| (0..count).fold([0; 32], |hash, seed| extend_running_hash(&hash, &digest(seed)));
    let record = |checked, seed| by_lab(LabChange::RecordAfter(checked, deposit(seed)));
    let reads = |checked| sealing.prepare(record(checked, 99)).1;
    assert_eq!([hash_at(5 * VOLUME), hash_at(3 * VOLUME), [9; 32]].map(reads), [0, 2, 5]);
    assert_eq!(sealing.apply(record(hash_at(3 * VOLUME), 3 * VOLUME)), Ok(3 * VOLUME + 1));
}

#[test]
fn a_lab_that_reached_the_old_limit_goes_on() {
    let mut state = with_lab();
    let deposits = (0..MAX_UNSEALED).map(deposit).collect();
    let all = Restoration { first: 1, deposits, ..Restoration::default() };
    state.apply(plain(by_lab(LabChange::Restore(all, 0)))).unwrap();
    assert_eq!(state.ledger(LAB, 3).unwrap().deposits.len(), 1024, "a page is bounded");
    let next = by_lab(LabChange::Record(deposit(MAX_UNSEALED)));
    assert!(state.apply(plain(next.clone())).is_err(), "an old log must be read as it was then");

    let mut sealing = Sealing { state, files: BTreeMap::new() };
    let confirmation = Restoration { confirms: true, ..Restoration::default() };
    sealing.apply(by_lab(LabChange::Restore(confirmation, 0))).unwrap();
    assert_eq!(sealing.apply(next), Ok(MAX_UNSEALED + 1));
}

fn is_refused_for(limit: u32, outcome: Outcome) -> bool {
    matches!(outcome, Err(DirectoryError::Invalid(why)) if why.contains(&format!("most {limit} ")))
}

#[test]
fn a_lab_at_its_limit_of_deposits_gets_no_new_number_and_keeps_its_old_ones() {
    let (mut sealing, most) = (Sealing::new(), 16_777_216);
    sealing.state.lab_mut(LAB).deposits = Deposits::of_unread_volumes(most - VOLUME);
    let record = |seed| by_lab(LabChange::RecordAfter([0; 32], deposit(seed)));
    for seed in 1..=VOLUME {
        assert_eq!(sealing.apply(record(seed)), Ok(most - VOLUME + seed));
    }
    assert!(is_refused_for(most, sealing.apply(record(0))));
    let beyond = Restoration { first: most + 1, deposits: vec![deposit(0)], ..Default::default() };
    assert!(is_refused_for(most, sealing.apply(by_lab(LabChange::Restore(beyond, 0)))));
    assert_eq!(sealing.apply(record(VOLUME)), Ok(most));
    assert_eq!(sealing.apply(by_lab(LabChange::Withdraw(most))), Ok(0));
    assert_eq!(sealing.state.labs[&LAB].count(), most);
}

#[test]
fn a_lab_at_its_limit_of_withdrawals_can_repeat_one_and_leave() {
    let (mut sealing, most) = (Sealing::new(), 1_048_576);
    sealing.record(0..VOLUME + 1);
    sealing.state.lab_mut(LAB).retired_set = (100..100 + most - 1).collect();
    let withdraw = |number| by_lab(LabChange::Withdraw(number));
    assert_eq!(sealing.apply(withdraw(1)), Ok(0));
    let restoration = Restoration { withdrawn: vec![2], ..Restoration::default() };
    for change in [withdraw(2), withdraw(VOLUME + 1), by_lab(LabChange::Restore(restoration, 0))] {
        assert!(is_refused_for(most, sealing.apply(change)));
    }
    assert_eq!(sealing.state.labs[&LAB].deposits.loose_count(), 1, "a refusal takes no memory");
    for change in [withdraw(1), RecordsChange::Retire(3), by_lab(LabChange::Leave)] {
        assert_eq!(sealing.apply(change), Ok(0));
    }
    assert_eq!(sealing.state.labs[&LAB].retired, [1, 3]);
}

#[test]
fn a_lab_at_its_limit_of_new_names_is_refused_another() {
    let (mut sealing, most) = (Sealing::new(), 1_048_576);
    let mut deposits = Deposits::of_unread_volumes(most);
    for number in 1..most {
        let name = SealedName::default();
        deposits.loosen(RecordedDeposit { number, digest: [0; 32], name, reading: Reading::of(1) });
    }
    sealing.state.lab_mut(LAB).deposits = deposits;
    for seed in 0..VOLUME {
        sealing.apply(by_lab(LabChange::RecordAfter([0; 32], deposit(seed)))).unwrap();
    }
    let rename = |seed| by_lab(LabChange::Name(vec![(digest(seed), SealedName(vec![7]))]));
    assert_eq!(sealing.apply(rename(0)), Ok(0));
    assert!(is_refused_for(most, sealing.apply(rename(1))));
    assert_eq!(sealing.state.labs[&LAB].deposits.loose_count(), most as usize);
}

#[test]
fn a_search_that_goes_on_keeps_what_it_found_and_reads_the_new_volumes() {
    let mut sealing = Sealing::new();
    sealing.record(0..VOLUME + 1);
    let change = RecordsChange::RetireAgain(vec![digest(0), digest(VOLUME), digest(99)]);
    let Command::ChangeRecords { lookup, .. } = sealing.prepare(change.clone()).0 else { panic!() };
    sealing.record(VOLUME + 1..2 * VOLUME);
    let mut search = sealing.state.search(LAB, &change, lookup);
    assert_eq!([search.next_volume(), search.next_volume()], [Some(1), None]);
    search.look_through(&sealing.files[&1]);
    assert!(search.lookup.found.iter().map(|record| record.number).eq([1, VOLUME + 1]));
}

#[test]
fn dropping_leaves_the_published_records_and_their_removals_wherever_the_volumes_end() {
    for (published, count) in (1..=9).flat_map(|low| (low..=13).map(move |high| (low, high))) {
        let [mut dropping, mut plain] = [count, published].map(|count| {
            let mut lab = Sealing::new();
            lab.record(0..count);
            lab.apply(by_lab(LabChange::Publish(published))).unwrap();
            lab.apply(by_lab(LabChange::Withdraw(count))).unwrap();
            lab
        });
        if count > published {
            dropping.apply(by_lab(LabChange::Withdraw(published))).unwrap();
        }
        (0..3).for_each(|_| _ = dropping.apply(by_lab(LabChange::DropUnpublished)).unwrap());
        let seen = |lab: &mut Sealing| {
            lab.record(20..23);
            lab.record(0..count);
            let digests = Vec::from_iter(lab.records().into_iter().map(|record| record.digest));
            let retired = lab.state.changes_since(0, usize::MAX).labs.remove(0).retired;
            (digests, retired, lab.state.ledger(LAB, u32::MAX), lab.state.roster().labs)
        };
        assert_eq!(seen(&mut dropping), seen(&mut plain));
    }
}

#[test]
fn an_unpublished_number_is_final_only_when_its_lab_is_confirmed() {
    let mut lab = Sealing::new();
    lab.record(0..2);
    let known = |lab: &Sealing| lab.state.trim(LAB, None, &mut LabChange::Record(deposit(1)));
    assert_eq!(known(&lab), None);
    let confirming = Restoration { confirms: true, ..Restoration::default() };
    lab.apply(by_lab(LabChange::Restore(confirming, 0))).unwrap();
    lab.apply(by_lab(LabChange::DropUnpublished)).unwrap();
    assert_eq!(known(&lab), Some(2));
}

#[test]
fn a_search_of_a_volume_that_has_been_replaced_since_is_made_anew() {
    let mut lab = Sealing::new();
    lab.record(0..VOLUME);
    let (late, _) = lab.prepare(RecordsChange::RetireAgain(vec![digest(1)]));
    lab.apply(by_lab(LabChange::DropUnpublished)).unwrap();
    lab.record(10..10 + VOLUME);
    assert_eq!(lab.state.apply(late), Err(DirectoryError::Overtaken));
}

#[test]
fn every_update_names_the_hash_of_its_deposits_or_of_their_whole_volume() {
    let mut lab = Sealing::new();
    lab.record(0..2 * VOLUME + 2);
    for published in 1..=2 * VOLUME + 2 {
        lab.apply(by_lab(LabChange::Publish(published))).unwrap();
        let history = lab.state.changes_since(0, usize::MAX).labs[0].history;
        let due =
            if published > 2 * VOLUME { published } else { published.next_multiple_of(VOLUME) };
        let hash = (0..due).fold([0; 32], |hash, seed| extend_running_hash(&hash, &digest(seed)));
        assert_eq!((history.deposits, &history.hash[..]), (due, &hash[..8]));
    }
}

#[test]
fn a_settlement_frees_a_published_number_in_any_volume_but_none_of_a_confirmed_lab() {
    let settle = |number: u32, in_directory| {
        let dispute = crate::Dispute { number, in_directory, in_ledger: digest(99) };
        by_lab(LabChange::Settle(crate::Settlement { dispute, keep: crate::Side::Ledger }))
    };
    for number in 1..=10 {
        let mut lab = Sealing::new();
        lab.record(0..10);
        let confirming = Restoration { confirms: true, ..Restoration::default() };
        lab.apply(by_lab(LabChange::Restore(confirming, 10))).unwrap();
        assert!(lab.apply(settle(number, digest(number - 1))).is_err());
        lab.state.apply(Command::BeginEra(Era::numbered(1))).unwrap();
        assert!(lab.apply(settle(number, digest(50))).is_err());
        lab.apply(settle(number, digest(number - 1))).unwrap();
        (0..3).for_each(|_| _ = lab.apply(by_lab(LabChange::DropUnpublished)).unwrap());
        lab.record(99..100);
        let digests = lab.records().into_iter().map(|record| record.digest);
        assert!(digests.eq((0..number - 1).chain([99]).map(digest)));
        assert_eq!(lab.state.changes_since(0, usize::MAX).labs[0].deposits, number - 1);
        assert_eq!(lab.state.era_ends.of(Era::default()).unwrap()["lab"], number - 1);
    }
}
