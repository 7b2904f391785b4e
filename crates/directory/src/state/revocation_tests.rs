//! Revocations that are given back to a state from a backup.

use spectra::LabId;

use super::*;
use crate::{NewResearcher, Reading, SealedRevocation, token_hash};

fn add_lab(id: u32) -> Command {
    let lab = NewLab { id: LabId(id), name: format!("lab-{id}"), contact: String::new() };
    Command::AddLabs(vec![lab])
}

fn add_ada(token: &str) -> Command {
    let ada = NewResearcher { name: "ada".into(), token_hash: token_hash(token) };
    Command::AddResearchers(vec![ada])
}

fn set_suspended(id: u32, suspended: bool) -> Command {
    Command::SetSuspended { lab: format!("lab-{id}"), suspended }
}

pub(super) fn set_member(is_member: bool) -> Command {
    Command::SetGroup { group: "core".into(), researchers: vec!["ada".into()], is_member }
}

/// What follows from `state` in an era of its own.
pub(super) fn after(state: &State, commands: impl IntoIterator<Item = Command>) -> State {
    let mut state = state.clone();
    state.begin_era(Era::fresh());
    commands.into_iter().for_each(|command| _ = state.apply(command).unwrap());
    state
}

pub(super) fn backup() -> State {
    let key = Command::SetSealKey(SealKey::fresh());
    after(&State::default(), [key, add_lab(0), add_ada("first"), set_member(true)])
}

pub(super) fn heard(state: &State) -> Vec<SealedRevocation> {
    state.changes_since(0, usize::MAX).revocations
}

pub(super) fn give_back(state: &mut State, mut held: Vec<SealedRevocation>) {
    held.reverse();
    state.apply(Command::RevokeAgain(state.lost_among(held))).unwrap();
}

#[test]
fn a_replaced_token_does_not_come_back() {
    let mut restored = backup();
    let lost = after(&restored, [add_ada("second")]);
    give_back(&mut restored, heard(&lost));
    assert_eq!(after(&restored, [add_ada("first")]).roster().researchers, 0);
    assert_eq!(after(&restored, [add_ada("third")]).roster().researchers, 1);
}

#[test]
fn a_lab_that_was_forgotten_comes_back_as_it_was_removed() {
    let mut restored = backup();
    let leave = Command::ForLab { lab: LabId(2), era: None, change: LabChange::Leave };
    let removals = [Command::RevokeLab("lab-1".into()), leave, set_suspended(3, true)];
    let lost = after(&restored, (1..=3).map(add_lab).chain(removals));
    give_back(&mut restored, heard(&lost));
    assert_eq!(after(&restored, (1..=3).map(add_lab)).roster().labs, lost.roster().labs);
}

#[test]
fn a_retirement_hits_its_own_deposit_whatever_number_that_has() {
    let record = |digest| {
        let (name, bins) = Default::default();
        let deposit = NewDeposit { digest: [digest; 32], name, reading: Reading::of(1), bins };
        Command::ForLab { lab: LabId(0), era: None, change: LabChange::Record(deposit) }
    };
    let retire = |number| Command::RetireDeposit { lab: "lab-0".into(), number };
    let mut restored = after(&backup(), [record(1)]);
    let lost = after(&restored, [record(2), retire(1), retire(2)]);
    give_back(&mut restored, heard(&lost));
    let renumbered = after(&restored, [record(3), record(2)]);
    assert_eq!(renumbered.changes_since(0, usize::MAX).labs[0].retired, [1, 3]);
}

#[test]
fn an_exclusion_yields_only_to_a_later_lifting() {
    let exclude = || [set_suspended(0, true), set_member(false)];
    let lift = || [set_suspended(0, false), set_member(true)];
    let is_excluded =
        |state: &State| [state.roster().labs[0].suspended, state.roster().groups.is_empty()];
    let backup = backup();
    let excluded = after(&backup, exclude());
    let lifted = after(&excluded, lift());

    let mut restored = backup.clone();
    give_back(&mut restored, heard(&excluded));
    assert_eq!(is_excluded(&restored), [true; 2]);

    let mut restored = backup.clone();
    give_back(&mut restored, heard(&lifted));
    give_back(&mut restored, heard(&excluded));
    assert_eq!(is_excluded(&restored), [false; 2]);

    // The exclusions are repeated after a restore, which is then lost in its turn.
    let repeated = after(&excluded, exclude());
    give_back(&mut restored, heard(&repeated));
    assert_eq!(is_excluded(&restored), [true; 2]);
}

#[test]
fn a_grant_undoes_no_removal_that_came_back_after_a_restore() {
    let (lab, group, researchers) = ("lab-0".to_owned(), "core".to_owned(), vec!["ada".to_owned()]);
    let researcher = NewResearcher { name: "ada".into(), token_hash: token_hash("second") };
    let admission = crate::Admission { researcher, is_same_person: true, expires: None };
    let grants = [
        Amendment::SetSuspended { lab, suspended: false },
        Amendment::SetGroup { group, researchers, is_member: true },
        Amendment::AdmitResearcher(admission),
    ];
    let are_refused = |state: &State| {
        grants.each_ref().map(|grant| state.refuse_to_undo_returned_removal(grant).is_err())
    };
    let saved = after(&backup(), [Command::RaiseLevel(net::Level::SECOND)]);
    let mut lost = after(&saved, [set_suspended(0, true), set_member(false)]);
    let dismissal = crate::Exclusion::Dismissal("ada".into());
    lost.revoke(Revocation::Excluded(dismissal, lost.cursor().stamp()));
    assert_eq!([&lost, &after(&lost, [])].map(are_refused), [[false; 3]; 2]);

    let mut restored = after(&saved, []);
    give_back(&mut restored, heard(&lost));
    let repeated = after(&restored, [set_suspended(0, true), set_member(false)]);
    assert_eq!([&restored, &repeated].map(are_refused), [[true; 3]; 2]);

    give_back(&mut restored, heard(&after(&lost, [set_suspended(0, false), set_member(true)])));
    assert_eq!(are_refused(&restored), [false, false, true]);
}

#[test]
fn no_node_can_make_up_a_revocation() {
    let restored = backup();
    let mut altered = heard(&after(&restored, [Command::RevokeCertificate(1)])).pop().unwrap();
    assert_eq!(restored.lost_among(vec![altered.clone()]), [Revocation::Certificate(1)]);
    altered.revocation = Revocation::Lab(LabId(0));
    let foreign = SealKey::fresh().seal(&altered.revocation);
    assert_eq!(restored.lost_among(vec![altered, foreign]), []);
}

#[test]
fn a_late_copy_of_a_command_never_reverses_a_later_command() {
    let (lab, group) = (|| "lab-0".to_owned(), || "core".to_owned());
    let suspend = |suspended| Amendment::SetSuspended { lab: lab(), suspended };
    let join = |is_member| Amendment::SetGroup {
        group: group(),
        researchers: vec!["ada".into()],
        is_member,
    };
    let token = |token| {
        Amendment::AddResearchers(vec![NewResearcher { name: "ada".into(), token_hash: token }])
    };
    for (early, later) in [
        (join(true), join(false)),
        (join(false), join(true)),
        (suspend(false), suspend(true)),
        (suspend(true), suspend(false)),
        (Amendment::RevokeResearcher("ada".into()), token([2; 32])),
        (token([1; 32]), token([2; 32])),
    ] {
        let sent = |state: &State, amendment| Command::Amend { read: state.cursor(), amendment };
        let before = backup();
        let early = sent(&before, early);
        let repeated = after(&before, [early.clone(), early.clone()]);
        let mut state = after(&repeated, [sent(&repeated, later)]);
        let reversed = state.clone();
        assert_eq!(state.apply(early.clone()), Err(DirectoryError::Overtaken), "{early}");
        assert_eq!(state, reversed);
    }
}

#[test]
fn a_command_is_not_refused_for_a_change_to_something_else() {
    let before = backup();
    let amendment = Amendment::SetSuspended { lab: "lab-0".into(), suspended: false };
    let others = [add_lab(1), set_suspended(1, true), set_member(false)];
    after(&after(&before, others), [Command::Amend { read: before.cursor(), amendment }]);
}

#[test]
fn a_level_that_is_given_back_puts_the_numbers_since_the_restore_in_doubt() {
    let record = |digest| {
        let (name, bins) = Default::default();
        let deposit = NewDeposit { digest: [digest; 32], name, reading: Reading::of(1), bins };
        Command::RecordDeposit { lab: LabId(0), deposit }
    };
    let backup = after(&backup(), [record(1)]);
    let lost = after(&backup, [Command::RaiseLevel(net::Level::SECOND), record(2)]);
    assert_eq!(lost.numbers_in_doubt(LabId(0)), None);

    let mut restored = after(&backup, [record(3)]);
    give_back(&mut restored, heard(&lost));
    assert_eq!(restored.numbers_in_doubt(LabId(0)), Some(2..3));
    let (since, era) = (backup.cursor().era, restored.cursor().era);
    restored.apply(Command::Vouch { since, era, labs: vec![LabId(0)] }).unwrap();
    give_back(&mut restored, heard(&lost));
    assert_eq!(restored.numbers_in_doubt(LabId(0)), None);
}
