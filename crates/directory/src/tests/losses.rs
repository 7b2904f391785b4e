//! Who may report and accept a loss, and what the directory refuses meanwhile.

use net::{Identity, Role};
use spectra::LabId;

use super::cluster::*;
use super::renumbering::history_of;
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
    assert!(is_forbidden(lab.review_losses(&seen(3)).await.err()));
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
