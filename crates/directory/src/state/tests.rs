use proptest::prelude::*;

use super::*;
use crate::token_hash;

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
    let deposit = NewDeposit { digest, name: "run.mgf".into(), spectra: 1, bins };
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
                    prop_assert!(delta.complete || delta.revision > revision);
                    revision = delta.revision;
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
