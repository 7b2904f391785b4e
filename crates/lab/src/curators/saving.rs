//! From an upload to its receipt.
//!
//! A replacement's record names the deposit that it replaces, and the machine withdraws that one.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use api::DepositReceipt;
use library::{Damage, Digest};

use super::context::CuratorApi;
use super::error::DepositError;
use super::known_files::Staged;
use super::parse::{DepositRequest, ParseReport};
use super::staging::{self, Staging};
use crate::machine::{Refusal, Request, Response};

/// An upload is judged again after each earlier one of the same files that it has had to finish.
const MAX_JUDGEMENTS: usize = 3;

/// In seconds since 1970.
pub fn now() -> i64 {
    UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs() as i64)
}

/// Says too whether this node had not known the deposit by its number.
pub async fn save(
    api: &Arc<CuratorApi>,
    request: DepositRequest,
) -> Result<(DepositReceipt, bool), DepositError> {
    let (driver, given) = (&api.driver, request.context.clone());
    let (may_replace, seen_kept) = (request.answer.replace.is_some(), request.seen_kept);
    let (Staged { digest, manifest, report }, known) = stage(api, request).await?;
    let is_new = known != Some(digest);
    let (spectra, provenance) = (manifest.spectra, manifest.provenance);
    // 0.3.0 may have saved the file, and left no word of what its curator meant.
    if let Some(name) = provenance.replaces.filter(|_| may_replace) {
        driver.request(Request::MeanToReplace(digest, name, seen_kept)).await?;
    }
    // Only now, since it changes the count that the sender has seen.
    if may_replace && !is_new {
        driver.request(Request::Keep(digest)).await?;
    }
    let described = driver.storage().describe(digest, manifest);
    // Each takes three round trips to the directory, and the context needs only the first to be over.
    let confirming = async { Ok(given.confirm(digest).await) };
    let (saved, confirmed) =
        tokio::try_join!(driver.request(Request::Deposit(described)), confirming)?;
    let Response::Saved(deposit) = saved else {
        unreachable!("a deposit is answered with its number")
    };
    // This node may not have known of the record. Sent again, the file is compared with it.
    let recorded = driver.query(|machine| Some(machine.record_of(&digest)?.reading.provenance));
    if recorded.is_some_and(|recorded| recorded != provenance) {
        return Err(library::Error::from(Damage::OtherReading).into());
    }
    let replaced = driver.query(|machine| {
        let old = machine.replaced_record(&digest)?;
        Some((old.number, machine.is_withdrawn(&old.digest)))
    });
    let replaced = match replaced {
        Some((old, false)) if may_replace => return Err(DepositError::OldOneKept(old)),
        other => other.and_then(|(number, is_withdrawn)| is_withdrawn.then_some(number)),
    };
    if may_replace {
        driver.query(|machine| machine.refuse_passed_over(digest))?;
    }
    tracing::info!(deposit, spectra, is_new, "saved a deposit");
    let ParseReport { decoys, skipped, left_out, corrected_precursors, problems, mut warnings } =
        report;
    let (context, doubts) = confirmed?;
    warnings.extend(doubts);
    let (lab, digest) = (api.lab.clone(), library::hex(&digest));
    let receipt = DepositReceipt {
        lab,
        deposit,
        digest,
        spectra,
        decoys,
        skipped,
        left_out,
        corrected_precursors,
        problems,
        warnings,
        replaced,
        context,
    };
    Ok((receipt, is_new))
}

/// With the digest of the recorded deposit that the files were, if any.
async fn stage(
    api: &Arc<CuratorApi>,
    request: DepositRequest,
) -> Result<(Staged, Option<Digest>), DepositError> {
    let request = Arc::new(request);
    let mut finished = None;
    for _ in 0..MAX_JUDGEMENTS {
        let earlier = match staging::stage(api, &request, finished).await? {
            (Staging::Done(staged), known) => return Ok((staged, known)),
            (Staging::After(earlier), _) => earlier,
        };
        request.parser.lock().take();
        finished = Some(earlier.digest);
        match api.driver.request(Request::Deposit(earlier)).await {
            // These say what has become of the earlier upload, and nothing of this one.
            Ok(_) | Err(Refusal::OtherRules | Refusal::Withdrawn | Refusal::Retired(_)) => {}
            // That one is being erased, and then leaves its digest to this revival.
            Err(Refusal::LineClosed) if request.revival.is_some() => break,
            Err(refusal) => return Err(refusal.into()),
        }
    }
    Err(DepositError::AfterAnother)
}
