//! A node that is cut off from the directory hears of a retirement by a signed notice.

use std::time::Duration;

use directory::{DepositPage, Era, Reading, RecordedDeposit, RetirementNotice, SealedName};
use net::DualClockInstant;
use search::{CatchUpHint, EraId};
use spectra::LabId;
use spectramesh_lab::machine::{Action, Boot, Event, LabMachine};

const ERA: u64 = 1;
const DEPOSITS: u32 = 9;

fn digest(number: u32) -> [u8; 32] {
    [number as u8; 32]
}

fn notice(era: u64, skipped: u32, retired: &[u32]) -> RetirementNotice {
    let files = RetirementNotice::hash_of(retired.iter().copied().map(digest));
    let (era, retired) = (Era::numbered(era), retired.to_vec());
    RetirementNotice { lab: LabId(0), era, revision: 1, skipped, retired, files }
}

/// A lone node that has read the directory once.
struct Node {
    machine: LabMachine,
    now: DualClockInstant,
}

impl Node {
    fn with_retired(retired: &[u32]) -> Node {
        let (boot, now) =
            (Boot { is_ledger_whole: true, ..Boot::default() }, DualClockInstant::now());
        let mut node = Node { machine: LabMachine::new(boot, now), now };
        node.handle(Event::Timer);
        node.read(0, retired);
        node
    }

    /// Says whether it has begun to read the directory.
    fn handle(&mut self, event: Event) -> bool {
        self.now.monotonic += Duration::from_millis(300);
        let actions = self.machine.handle(event, self.now);
        actions.iter().any(|action| matches!(action, Action::Read { .. }))
    }

    fn read(&mut self, after: u32, retired: &[u32]) {
        let record = |number| {
            let (name, reading) = (SealedName::default(), Reading::of(1));
            RecordedDeposit { number, digest: digest(number), name, reading }
        };
        self.handle(Event::Read(Ok(DepositPage {
            starts: 0,
            count: DEPOSITS,
            published: DEPOSITS,
            running_hash: RetirementNotice::hash_of((1..=DEPOSITS).map(digest)),
            deposits: (after + 1..=DEPOSITS).map(record).collect(),
            retired: retired.to_vec(),
            withdrawn: Vec::new(),
            era: Era::numbered(ERA),
            is_confirmed: true,
            is_renumbered: false,
            ..DepositPage::default()
        })));
    }

    fn hint(&mut self, retired: &[u32]) {
        self.handle(Event::Hint(CatchUpHint::new(LabId(0), EraId(ERA), retired)));
    }

    /// The retirements without which it vouches for no pin. Nothing if it vouches for none at all.
    fn insists_on(&self) -> Option<Vec<u32>> {
        let status = self.machine.status();
        let certain = &status.retired[..status.retired.len() - status.hinted];
        self.machine.lease().published.map(|_| certain.to_vec())
    }
}

#[test]
fn a_notice_of_any_era_counts_as_the_nodes_own_retirements() {
    for era in [ERA, ERA + 1] {
        let mut node = Node::with_retired(&[4]);
        node.handle(Event::Notice(notice(era, 1, &[7, 2])));
        assert_eq!(node.insists_on().unwrap(), [4, 7, 2]);
    }
}

#[test]
fn a_restored_directory_takes_no_retirement_away_and_nor_does_an_old_notice() {
    let mut node = Node::with_retired(&[4]);
    node.handle(Event::Notice(notice(ERA, 0, &[4, 7])));
    node.handle(Event::Notice(notice(ERA + 1, 0, &[2])));
    node.handle(Event::Notice(notice(ERA - 1, 0, &[4])));
    assert_eq!(node.insists_on().unwrap(), [4, 7, 2]);
}

#[test]
fn a_hint_is_never_insisted_on_and_cannot_hide_a_notice() {
    let mut node = Node::with_retired(&[]);
    node.hint(&[3, 5]);
    assert_eq!(node.insists_on().unwrap(), [0; 0]);
    node.handle(Event::Notice(notice(ERA, 0, &[7])));
    assert_eq!(*node.machine.status().retired, [7]);
    node.hint(&[7, 3]);
    assert_eq!(*node.machine.status().retired, [7, 3]);
    assert_eq!(node.insists_on().unwrap(), [7]);
}

#[test]
fn a_node_that_cannot_place_a_notice_retires_nothing_and_does_not_vouch() {
    let of_other_files = RetirementNotice { files: [1; 32], ..notice(ERA + 1, 0, &[7]) };
    for unclear in [of_other_files, notice(ERA, 0, &[DEPOSITS + 1]), notice(ERA, 2, &[7])] {
        let mut node = Node::with_retired(&[]);
        node.handle(Event::Notice(unclear));
        assert_eq!((node.insists_on(), &node.machine.status().retired[..]), (None, &[][..]));
        node.read(DEPOSITS, &[]);
        assert!(node.insists_on().is_some(), "the directory has been heard");
    }
}

#[test]
fn a_replayed_notice_counts_only_until_a_read_that_began_after_it() {
    let mut node = Node::with_retired(&[]);
    assert!(node.handle(Event::SyncRequested));
    node.handle(Event::Notice(notice(ERA - 1, 0, &[7])));
    node.read(DEPOSITS, &[]);
    assert!(node.handle(Event::Timer));
    assert_eq!(node.insists_on().unwrap(), [7]);
    node.read(DEPOSITS, &[]);
    assert_eq!(node.insists_on().unwrap(), [0; 0]);
}
