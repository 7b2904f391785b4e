//! What has become of the mesh since a batch was searched.

use api::Coverage;

/// Whether a deposit or a lab that `batch` searched has been taken away by `now`.
pub fn is_outdated(batch: &Coverage, now: &Coverage) -> bool {
    batch.covered.keys().any(|lab| now.has_taken_out(lab) || batch.may_have_lost_deposits(lab, now))
}

/// Whether the numbers of `batch` may mean other deposits by `now`.
pub fn was_restored(batch: &Coverage, now: &Coverage) -> bool {
    batch.era != now.era || now.has_fewer_than(&batch.covered)
}

/// The labs that have joined or deposited since.
pub fn grown_labs<'a>(batch: &'a Coverage, now: &'a Coverage) -> impl Iterator<Item = &'a String> {
    now.covered.keys().chain(now.missing.keys()).filter(|lab| match batch.covered.get(*lab) {
        Some(deposits) => now.covered.get(*lab).is_some_and(|now| now > deposits),
        None => !batch.lists(lab),
    })
}
