//! Who may report and accept a loss, and what the directory refuses meanwhile.

use net::{Identity, Role};
use spectra::LabId;

use super::cluster::*;
use super::renumbering::history_of;
use crate::revocation::SealKey;
use crate::*;

#[tokio::test]
async fn a_lost_number_goes_to_no_other_file_until_its_own_lab_accepts_the_loss() {
    let cluster = Cluster::start(1, 1000).await;
    let (lab, gateway) = (cluster.lab(0), cluster.client(&Identity::node(Role::Gateway, "g")));
    record(&lab, 1).await;
    let nothing = Restoration { first: 2, confirms: true, ..Restoration::default() };
    persist(|| lab.restore(nothing.clone(), 1)).await;
    let seen = |count| [Loss::suspected(LabId(0), Sighting::Deposits(history_of(1..=count)))];
    let is_forbidden = |error| matches!(error, Some(DirectoryError::Forbidden(_)));
    assert!(is_forbidden(cluster.lab(1).review_losses(&seen(3)).await.err()));
    assert_eq!(gateway.review_losses(&seen(1)).await, Ok(vec![]));
    let [(loss, LossMark::Found)] = gateway.review_losses(&seen(3)).await.unwrap()[..] else {
        panic!("the loss is not found")
    };

    let other = || lab.record_deposit_since(RecordBasis::default(), deposit(9));
    assert!(other().await.unwrap_err().to_string().contains("numbers up to 3"));
    assert!(is_forbidden(gateway.review_losses(&[(loss, LossMark::Accepted)]).await.err()));
    assert!(is_forbidden(cluster.lab(1).accept_losses(LabId(0)).await.err()));
    assert!(persist(|| lab.accept_losses(LabId(0))).await.open().eq([loss]));

    // A gateway that was away had seen less.
    gateway.review_losses(&seen(2)).await.unwrap();
    assert_eq!(persist(other).await, 2);
}

#[tokio::test]
async fn a_lab_reports_its_own_losses_before_it_confirms_and_cannot_fill_the_state_with_them() {
    let cluster = Cluster::start(1, 1000).await;
    let (lab, id) = (cluster.lab(0), LabId(0));
    record(&lab, 1).await;
    let era = persist(|| lab.ledger(0)).await.era;
    let seen = [Sighting::of_count(2)];
    assert!(lab.report_own_losses(id, None, &seen).await.is_err(), "it cannot be compared yet");
    assert_eq!(persist(|| lab.report_own_losses(id, Some(era), &seen)).await.open().count(), 1);

    let many = Vec::from_iter((1..=600).map(Sighting::Removal));
    let full = persist(|| lab.report_own_losses(id, Some(era), &many)).await;
    let more = [Sighting::Removal(601)];
    assert_eq!(persist(|| lab.report_own_losses(id, Some(era), &more)).await, full);
}

#[test]
fn an_acceptance_answers_only_earlier_sightings_and_outlasts_a_restart() {
    let in_eras = |eras: [u64; 2], loss: Loss| {
        let mut state = state::State::default();
        state.apply(Command::AddLabs(vec![new_lab(0)])).unwrap();
        let accept = Command::RevokeAgain(vec![loss.record(LossMark::Accepted)]);
        let eras = eras.map(|era| Command::BeginEra(Era::numbered(era)));
        for command in eras.into_iter().chain([Command::SetSealKey(SealKey::fresh()), accept]) {
            state.apply(command).unwrap();
        }
        state
    };
    let (lab, era) = (LabId(0), Era::numbered(1));
    let deposits = ([(lab, history_of(1..=2))].into(), vec![]);
    let removal = ([].into(), vec![(lab, vec![2])]);
    for (what, memories) in
        [(Sighting::Deposits(history_of(1..=3)), deposits), (Sighting::Removal(2), removal)]
    {
        let loss = Loss { lab, era, what };
        let is_found = |eras, known: Losses| {
            let state = in_eras(eras, loss);
            let mut witness = Witness::new(Clone::clone(&memories), known);
            let mut page = state.changes_since(0, usize::MAX);
            page.labs[0].is_confirmed = true;
            witness.on_page(&mut page);
            !state.verdict_on(witness.questions()[0], true).is_empty()
        };
        assert!(!is_found([1, 2], Losses::default()), "a restart brings it back");
        assert!(is_found([3, 2], Losses::default()), "an older backup may lack more");
        let known = Losses::from_iter([(loss, LossMark::Accepted)]);
        assert!(is_found([1, 2], known), "the same thing can be lost twice");
    }
}

#[test]
fn a_lab_that_awaits_its_verdict_stays_withheld_when_the_directory_restarts() {
    let mut state = state::State::default();
    state.apply(Command::AddLabs(vec![new_lab(0)])).unwrap();
    let seen = [(LabId(0), history_of(1..=2))].into();
    let mut witness = Witness::new((seen, Vec::new()), Losses::default());
    for is_confirmed in [true, false] {
        let mut page = state.changes_since(0, usize::MAX);
        page.labs[0].is_confirmed = is_confirmed;
        witness.on_page(&mut page);
        assert!(witness.doubted().eq([LabId(0)]));
    }
}

#[tokio::test]
async fn after_a_restore_a_new_number_waits_for_what_the_gateways_have_seen() {
    for (is_lost, revives) in [(true, false), (false, false), (true, true)] {
        let cluster = Cluster::start(1, 1000).await;
        let (lab, gateway) = (cluster.lab(0), cluster.client(&Identity::node(Role::Gateway, "g")));
        record(&lab, 1).await;
        persist(|| gateway.report_loss()).await;
        let nothing = Restoration { first: 2, confirms: true, ..Restoration::default() };
        persist(|| lab.restore(nothing.clone(), 1)).await;
        let seen = Sighting::Deposits(history_of(1..=1 + u32::from(is_lost)));
        let report = async {
            tokio::time::sleep(std::time::Duration::from_millis(300)).await;
            gateway.review_losses(&[Loss::suspected(LabId(0), seen)]).await.unwrap()
        };
        let early = persist(|| async {
            let proviso = Proviso { open: vec![[0; 16]], compared: None };
            let (basis, terms) = (RecordBasis::default(), (CommitCondition::default(), proviso));
            let outcome = match revives {
                true => lab.commit_deposit(basis, terms, deposit(9)).await,
                false => lab.record_deposit_since(basis, deposit(9)).await,
            };
            match outcome {
                Err(error) if error.to_string().contains("numbers up to 2") => Ok(None),
                outcome => outcome.map(Some),
            }
        });
        assert_eq!(tokio::join!(early, report).0, (!is_lost).then_some(2));
    }
}

#[test]
fn a_gateway_that_has_restarted_knows_a_restore_by_the_deposits_that_it_lacks() {
    let mut state = state::State::default();
    state.apply(Command::AddLabs(vec![new_lab(0)])).unwrap();
    let has_gone_back = |count| {
        let seen = [(LabId(0), history_of(1..=2))].into();
        let mut page = state.changes_since(0, usize::MAX);
        let lab = &mut page.labs[0];
        (lab.is_confirmed, lab.deposits, lab.history) = (false, count, history_of(1..=count));
        let mut witness = Witness::new((seen, Vec::new()), Losses::default());
        let at_first = witness.on_page(&mut page);
        page.labs.clear();
        assert!(!witness.on_page(&mut page));
        page.cursor.era = Era::fresh();
        assert_eq!(witness.on_page(&mut page), at_first, "a new era has forgotten the report");
        at_first
    };
    assert_eq!([1, 2, 3].map(has_gone_back), [true, false, false]);
}
