//! From an upload to its receipt.
//!
//! A replacement's record names the deposit that it replaces, and the machine withdraws that one.

use std::sync::Arc;
use std::time::UNIX_EPOCH;

use api::DepositReceipt;
use library::{Damage, Digest};

use super::context::CuratorApi;
use super::error::DepositError;
use super::given_context;
use super::known_files::Staged;
use super::parse::{DepositRequest, ParseReport};
use super::staging::{self, Staging};
use crate::machine::{Request, Response, Submission};

/// An upload is judged again after each earlier one of the same files for which it has waited.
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
    let (may_replace, revives) = (request.answer.replace.is_some(), request.revival.is_some());
    let (Staged { digest, manifest, report }, known) = stage(api, request).await?;
    let is_new = known != Some(digest);
    let (spectra, provenance) = (manifest.spectra, manifest.provenance);
    if may_replace && !is_new {
        driver.request(Request::Keep(digest)).await?;
    }
    let described = driver.storage().describe(digest, manifest);
    let submission =
        Submission { context: Some(given.clone()), revives, ..Submission::of(described) };
    let Response::Saved(deposit) = driver.request(Request::Deposit(submission)).await? else {
        unreachable!("a deposit is answered with its number")
    };
    // This node may not have known of the record. Sent again, the file is compared with it.
    let recorded = driver.query(|machine| Some(machine.record_of(&digest)?.reading.provenance));
    if recorded.is_some_and(|recorded| recorded != provenance) {
        return Err(library::Error::from(Damage::OtherReading).into());
    }
    let replaced = driver.query(|machine| {
        let old = machine.replaced_by_upload(digest, provenance)?;
        Some((old.number, machine.is_withdrawn(&old.digest)))
    });
    let replaced = match replaced {
        Some((old, false)) if may_replace => return Err(DepositError::OldOneKept(old)),
        other => other.and_then(|(number, is_withdrawn)| is_withdrawn.then_some(number)),
    };
    tracing::info!(deposit, spectra, is_new, "saved a deposit");
    let ParseReport { decoys, skipped, left_out, corrected_precursors, problems, mut warnings } =
        report;
    let (context, doubts) = driver.query(|machine| given_context::report(machine, digest, &given));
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
    let mut awaited = None;
    for _ in 0..MAX_JUDGEMENTS {
        let earlier = match staging::stage(api, &request, awaited).await? {
            (Staging::Done(staged), known) => return Ok((staged, known)),
            (Staging::After(earlier), _) => earlier,
        };
        request.parser.lock().take();
        awaited = Some(earlier);
        api.driver.request(Request::Discard(earlier)).await?;
    }
    Err(DepositError::AfterAnother)
}
