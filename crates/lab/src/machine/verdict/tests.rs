use directory::{Reading, SealedName};

use super::*;

const CONVERTED: Provenance =
    Provenance { converted: Some([7; 16]), ..Provenance::of(spectra::Revision::CURRENT) };
const OF_020: Provenance = Provenance::of(spectra::Revision(0));

fn record(number: u32) -> RecordedDeposit {
    let (digest, name) = ([number as u8; 32], SealedName::default());
    RecordedDeposit { number, digest, name, reading: Reading::new(1, CONVERTED) }
}

fn verdict(
    replace: Option<Replace>,
    record: Option<RecordedDeposit>,
    evidence: Evidence<'_>,
) -> Verdict {
    verdict_on(CONVERTED, replace, record, evidence)
}

fn recognised(record: Option<RecordedDeposit>, is_known: bool) -> Recognised {
    Recognised {
        digest: [1; 32],
        bytes: [8; 16],
        is_known,
        record,
        replaced: None,
        replaced_by: None,
        winner: None,
        removal: None,
        is_lost: false,
        is_in_doubt: false,
        is_unseen: false,
        next: [9; 32],
        same_file: Default::default(),
    }
}

fn verdict_on(
    upload: Provenance,
    replace: Option<Replace>,
    record: Option<RecordedDeposit>,
    evidence: Evidence<'_>,
) -> Verdict {
    let found = recognised(record, matches!(evidence, Evidence::Known { .. }));
    judge_upload(&Answer { replace, ..Answer::default() }, upload, &found, evidence)
}

/// Deposits 1, 2, .. of 0.2.0 share spectra or not, unless they are lost, and have the name or not.
fn among(deposits: &[(Option<bool>, bool)], replace: Replace) -> Verdict {
    verdict(Some(replace), None, Evidence::Unknown(&compared(deposits, OF_020)))
}

fn compared(deposits: &[(Option<bool>, bool)], provenance: Provenance) -> Comparison {
    let candidate = |(number, &(shares_spectra, has_same_name)): (u32, &(Option<bool>, bool))| {
        let (record, is_lost) = (record(number), shares_spectra.is_none());
        let deposit = ListedDeposit {
            record: RecordedDeposit { reading: Reading::new(1, provenance), ..record },
            context_version: String::new(),
            is_retired: false,
            is_withdrawn: false,
            is_lost,
            context: None,
        };
        Candidate { deposit, shares_spectra, has_same_name }
    };
    let candidates = (1..).zip(deposits).map(candidate).collect();
    Comparison { candidates, ..Comparison::default() }
}

#[test]
fn an_earlier_upload_with_other_entries_is_never_confirmed() {
    let held = |has_same_entries| Evidence::Known {
        is_held: true,
        has_same_entries,
        had_same_entries: false,
    };
    for replace in [None, Some(Replace::Known)] {
        assert_eq!(verdict(replace, None, held(false)), Verdict::FinishFirst);
        assert_eq!(verdict(replace, None, held(true)), Verdict::Same);
    }
    assert_eq!(verdict(None, Some(record(1)), held(false)), Verdict::Ask(Doubt::OtherFlags));
    let replacing = verdict(Some(Replace::Known), Some(record(1)), held(false));
    assert_eq!(replacing, Verdict::Replaces([1; 32]));
}

#[test]
fn the_loser_of_a_race_replaces_the_winner_only_by_its_number() {
    let (winner, removal) = (Some(record(2)), Some(Refusal::Withdrawn));
    let found = Recognised { winner, removal, bytes: [7; 16], ..recognised(Some(record(3)), true) };
    let judge = |replace| {
        let answer = Answer { replace, ..Answer::default() };
        judge_upload(&answer, CONVERTED, &found, Evidence::Unknown(&Comparison::default()))
    };
    assert_eq!(judge(Some(Replace::Deposit(2))), Verdict::Replaces([2; 32]));
    for other in [Replace::Known, Replace::Deposit(1), Replace::Deposit(3)] {
        assert_eq!(judge(Some(other)), Verdict::Refuse(Objection::Outrun(2)));
    }
    assert_eq!(judge(None), Verdict::Refuse(Objection::Refusal(Refusal::Withdrawn)));
}

#[test]
fn a_number_replaces_a_held_deposit_by_its_spectra_and_a_lost_one_by_its_name() {
    for first in [(Some(true), false), (None, true)] {
        assert_eq!(among(&[first, (None, false)], Replace::Deposit(1)), Verdict::Replaces([1; 32]));
    }
    for deposits in [
        &[(Some(false), true)][..],
        &[(None, false), (None, true)],
        &[(None, true), (None, true)],
        &[(None, true), (Some(true), false)],
        &[],
    ] {
        let refused = Verdict::Refuse(Objection::NotOfTheseFiles(1));
        assert_eq!(among(deposits, Replace::Deposit(1)), refused, "{deposits:?}");
    }
}

#[test]
fn without_a_number_only_the_one_deposit_with_both_the_spectra_and_the_name_is_replaced() {
    let (both, neither) = ((Some(true), true), (Some(false), false));
    assert_eq!(among(&[neither, both], Replace::Known), Verdict::Replaces([2; 32]));
    assert_eq!(among(&[neither], Replace::Known), Verdict::New);
    for deposits in [&[both, both][..], &[(Some(true), false)], &[(Some(false), true)]] {
        assert!(matches!(among(deposits, Replace::Known), Verdict::Ask(_)), "{deposits:?}");
    }
}

#[test]
fn a_namesake_with_shared_spectra_needs_its_number_unless_it_may_be_an_old_conversion() {
    let library = Provenance::of(spectra::Revision::CURRENT);
    for (upload, deposit) in [(CONVERTED, CONVERTED), (library, library), (library, OF_020)] {
        let comparison = compared(&[(Some(true), true)], deposit);
        let judge =
            |replace| verdict_on(upload, Some(replace), None, Evidence::Unknown(&comparison));
        let doubt = Doubt::Similar { same: vec![1], possible: None, is_known: false };
        assert_eq!(judge(Replace::Known), Verdict::Ask(doubt));
        assert_eq!(judge(Replace::Deposit(1)), Verdict::Replaces([1; 32]));
    }
}

#[test]
fn a_reading_that_the_sender_has_not_seen_is_replaced_only_by_its_own_number() {
    let found =
        Recognised { replaced: Some(1), is_unseen: true, ..recognised(Some(record(2)), true) };
    let judge = |replace| {
        let other =
            Evidence::Known { is_held: true, has_same_entries: false, had_same_entries: false };
        judge_upload(
            &Answer { replace: Some(replace), ..Answer::default() },
            CONVERTED,
            &found,
            other,
        )
    };
    for late in [Replace::Known, Replace::Deposit(1)] {
        assert_eq!(judge(late), Verdict::Refuse(Objection::Overtaken(2)));
    }
    assert_eq!(judge(Replace::Deposit(2)), Verdict::Replaces(found.digest));
}
