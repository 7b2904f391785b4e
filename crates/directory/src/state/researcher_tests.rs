//! A name is given once, and passes on no group. In [`backup`], `ada` is in the group `core`.

use super::revocation_tests::{after, backup, give_back, heard, set_member};
use super::*;
use crate::{Admission, NewResearcher, token_hash};

fn admission(name: &str, token: &str, is_same_person: bool) -> Admission {
    let researcher = NewResearcher { name: name.into(), token_hash: token_hash(token) };
    Admission { researcher, is_same_person, expires: None }
}

fn admit(name: &str, token: &str, is_same_person: bool) -> Command {
    Command::AdmitResearcher(admission(name, token, is_same_person))
}

fn is_taken(state: &State, name: &str) -> bool {
    state.clone().apply(admit(name, "stranger", false))
        == Err(DirectoryError::TakenName(name.into()))
}

fn groups_of_ada(state: &State) -> Vec<String> {
    state.researchers().into_iter().find(|one| one.name == "ada").unwrap().groups
}

#[test]
fn a_revoked_name_is_taken_and_in_no_group_whichever_release_revoked_it() {
    for revoke in [Command::DismissResearcher, Command::RevokeResearcher] {
        let revoked = after(&backup(), [revoke("ada".into())]);
        assert!(is_taken(&revoked, "ada") && !is_taken(&revoked, "bo"));
        assert!(revoked.roster().groups.is_empty() && revoked.researchers().is_empty());
        let back = after(&revoked, [admit("ada", "second", true)]);
        assert!(groups_of_ada(&back).is_empty());
        assert_eq!(groups_of_ada(&after(&back, [set_member(true)])), ["core"]);
    }
}

#[test]
fn a_new_token_for_the_same_person_keeps_their_groups() {
    assert!(is_taken(&backup(), "ada"));
    assert_eq!(groups_of_ada(&after(&backup(), [admit("ada", "second", true)])), ["core"]);
}

#[test]
fn a_restore_ends_the_groups_of_a_replaced_token_only_if_its_owner_was_revoked() {
    let (replace, revoke) =
        (admit("ada", "second", true), Command::DismissResearcher("ada".into()));
    for (lost, groups) in [
        (vec![replace.clone()], vec!["core"]),
        (vec![replace.clone(), revoke.clone()], vec![]),
        (vec![revoke, replace], vec![]),
    ] {
        let mut restored = backup();
        let lost = after(&restored, lost);
        give_back(&mut restored, heard(&lost));
        assert!(restored.researchers().is_empty(), "the first token works again");
        assert_eq!(groups_of_ada(&after(&restored, [admit("ada", "third", true)])), groups);
    }
}

#[test]
fn of_two_administrators_who_give_one_name_only_the_first_succeeds() {
    let mut state = backup();
    let read = state.cursor();
    let [first, second] = ["one", "other"].map(|token| Command::Amend {
        read,
        amendment: Amendment::AdmitResearcher(admission("bo", token, false)),
    });
    assert_eq!(state.apply(first.clone()), Ok(0));
    let settled = state.clone();
    assert_eq!(state.apply(second), Err(DirectoryError::TakenName("bo".into())));
    assert_eq!(state.apply(first), Ok(0), "a caller that got no answer asks again");
    assert_eq!(state, settled);
}

#[test]
fn a_name_that_a_backup_lacks_is_taken_once_a_gateway_has_given_it_back() {
    let mut restored = backup();
    let lost = after(&restored, [admit("bo", "first of bo", false)]);
    give_back(&mut restored, heard(&lost));
    assert!(is_taken(&restored, "bo"));
    assert_eq!(restored.apply(admit("bo", "second of bo", true)), Ok(0));
}

#[test]
fn groups_that_a_backup_brings_back_end_even_if_the_name_was_given_again_meanwhile() {
    let backup = backup();
    let lost = after(&backup, [Command::DismissResearcher("ada".into())]);
    let mut restored = after(&backup, [admit("ada", "second", true)]);
    give_back(&mut restored, heard(&lost));
    assert!(groups_of_ada(&restored).is_empty());
}

#[test]
fn an_extension_only_puts_an_end_off_and_outlasts_a_restore() {
    let brief = Admission { expires: Some(77), ..admission("bo", "brief", false) };
    let mut backup =
        after(&backup(), [Command::AdmitResearcher(brief), admit("cy", "lasting", false)]);
    let extend =
        |token, end| Command::RevokeAgain(vec![Revocation::Extension(token_hash(token), end)]);
    let ends = |state: &State| Vec::from_iter(state.researchers().iter().map(|one| one.expires));
    assert!(backup.check_level_of(&extend("brief", 99)).is_err());
    let unchanged = after(&backup, [extend("brief", 5), extend("lasting", 99)]);
    assert_eq!(ends(&unchanged), [None, Some(77), None]);
    let extended = after(&backup, [extend("brief", 99), extend("brief", 88)]);
    assert_eq!(ends(&extended), [None, Some(99), None]);
    give_back(&mut backup, heard(&extended));
    assert_eq!(ends(&backup), [None, Some(99), None]);
    let revoked = after(&extended, [Command::DismissResearcher("bo".into()), extend("brief", 111)]);
    assert_eq!(ends(&revoked), [None, None]);
}

#[test]
fn no_page_has_a_token_before_its_end() {
    let brief = Admission { expires: Some(77), ..admission("bo", "brief", false) };
    let state = after(&backup(), [Command::AdmitResearcher(brief)]);
    let end = Revocation::Expiry(token_hash("brief"), 77);
    let (mut revision, mut has_end) = (0, false);
    loop {
        let page = state.changes_since(revision, 0);
        has_end |= page.revocations.iter().any(|one| one.revocation == end);
        if page.researchers.iter().any(|one| one.name == "bo") {
            break assert!(has_end);
        }
        revision = page.cursor.revision;
    }
    assert_eq!(Vec::from_iter(state.researchers().iter().map(|one| one.expires)), [None, Some(77)]);
}

#[test]
fn a_new_name_may_not_differ_from_a_taken_one_in_its_capitals_alone() {
    let mut restored = backup();
    let lost = after(&restored, [admit("eve", "lost", false)]);
    give_back(&mut restored, heard(&lost));
    let may_add = |state: &State, name| {
        state.check_spellings(&Amendment::AdmitResearcher(admission(name, "new", true))).is_ok()
    };
    assert_eq!(
        ["Ada", "EVE", "eve", "Fay"].map(|it| may_add(&restored, it)),
        [false, false, true, true]
    );
    let of_0_3_0 = after(&restored, [admit("Ada", "other", false)]);
    assert!(may_add(&of_0_3_0, "Ada") && may_add(&of_0_3_0, "ada"));
}

#[test]
fn a_dismissal_ends_a_token_that_nobody_named_and_only_a_live_admission_lifts_it() {
    let subject = crate::Exclusion::Dismissal("ada".into());
    let dismissal = Revocation::Excluded(subject.clone(), backup().cursor().stamp());
    let dismiss = Command::RevokeAgain(vec![dismissal]);
    assert!(backup().check_level_of(&dismiss).is_err());
    let earlier = after(&backup(), [Command::RaiseLevel(net::Level::SECOND)]);
    let mut later = after(&earlier, [admit("ada", "second", true)]);
    give_back(
        &mut later,
        heard(&after(&earlier, [Command::DismissResearcher("ada".into()), dismiss])),
    );
    assert!(later.researchers().is_empty());

    let again = |token| Amendment::AdmitResearcher(admission("ada", token, true));
    assert!(later.liftings_for(&again("second")).is_empty());
    let liftings = Command::RevokeAgain(later.liftings_for(&again("third")));
    let back = after(&later, [admit("ada", "third", true), liftings]);
    assert!(back.researchers().len() == 1 && back.revocations.in_force(&subject).is_empty());
}
