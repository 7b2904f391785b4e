//! What an upload's sender is told once its deposit is confirmed.

use directory::NewDeposit;

use crate::machine::refusal::Refusal;
use crate::machine::services::Services;
use crate::machine::upload_protocol::{Objection, Receipt, Upload, UploadOutcome};

pub fn outcome_of(
    upload: &Upload,
    (number, NewDeposit { digest, reading, .. }): (u32, &NewDeposit),
    is_new: bool,
    services: &Services,
) -> Result<UploadOutcome, Refusal> {
    let (ledger, chains) = (services.inventory.ledger(), services.inventory.chains());
    // This node may not have known of the record. Sent again, the file is compared with it.
    if ledger.record_of(digest).is_some_and(|it| it.reading.provenance != reading.provenance) {
        return Err(Refusal::OtherRules);
    }
    let old = reading.provenance.replaces.and_then(|link| chains.named_by(*digest, link));
    let replaced = old.filter(|it| ledger.is_withdrawn(&it.digest)).map(|it| it.number);
    if let (Some(old), None, Some(_)) = (old, replaced, upload.answer.replace) {
        return Ok(UploadOutcome::Refused(Objection::OldOneKept(old.number)));
    }
    let context = ledger.contexts().get(digest).map(|it| it.context.clone());
    Ok(UploadOutcome::Saved(Receipt {
        number,
        digest: *digest,
        reading: *reading,
        is_new,
        replaced,
        context: (!services.has_lost_context(digest)).then(|| context.unwrap_or_default()),
    }))
}
