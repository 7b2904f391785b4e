//! From an upload to its receipt.
//!
//! A replacement's record names the deposit that it replaces, and the machine withdraws that one.

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use api::DepositReceipt;
use library::{Damage, Digest};
use tokio::time::timeout;

use super::arrivals::Arrival;
use super::context::CuratorApi;
use super::doubts;
use super::error::DepositError;
use super::known_files::Staged;
use super::parse::{DepositRequest, ParseReport};
use super::staging::{self, Staging};
use super::whole_copies;
use crate::machine::{Comparison, Refusal, Request, Response};

/// For so long a converted run waits for a node that has just started to hear from its peers.
const WAIT_FOR_PEERS: Duration = Duration::from_secs(3);
/// For so long a file that must be new waits for the uploads before it. A client waits 15 s.
const WAIT_FOR_UPLOADS: Duration = Duration::from_secs(10);
/// An upload is judged again after each earlier one of the same files that it has had to finish.
const MAX_JUDGEMENTS: usize = 3;
/// No time zone is further ahead. `lab watch` allows a run's stated start a whole day.
const FURTHEST_AHEAD_S: i64 = 14 * 3600;

/// In seconds since 1970.
pub fn now() -> i64 {
    UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs() as i64)
}

/// Says too whether this node had not known the deposit by its number.
pub async fn save(
    api: &Arc<CuratorApi>,
    request: DepositRequest,
    arrival: &Arrival,
) -> Result<(DepositReceipt, bool), DepositError> {
    let (driver, given) = (&api.driver, request.context.clone());
    let (may_replace, seen_kept) = (request.answer.replace.is_some(), request.seen_kept);
    if request.only_new {
        let began = Instant::now();
        let waiting = timeout(WAIT_FOR_UPLOADS, arrival.await_earlier_ones());
        waiting.await.map_err(|_| DepositError::AfterAnother)?;
        // Two such files at two nodes wait for each other, so one must give up first.
        let patience =
            WAIT_FOR_UPLOADS.saturating_sub(began.elapsed()).mul_f64(rand::random_range(0.2..1.0));
        driver.request(Request::AwaitUploads(patience)).await?;
        // The lab's other nodes may have saved a deposit just now.
        driver.request(Request::CatchUp).await?;
    }
    let sources = request.conversion.map(|it| it.sources);
    let wrong_start = request.measured_at.filter(|start| *start > now() + FURTHEST_AHEAD_S);
    let (Staged { digest, manifest, report }, known) = stage(api, request).await?;
    let is_new = known != Some(digest);
    let are_other =
        |it: &Digest| driver.query(|machine| machine.readings_of(*it).all(|own| own != digest));
    if let Some(sources) = sources.filter(are_other) {
        driver.request(Request::NoteSources { sources, deposit: digest }).await?;
    }
    if let Some(start) = wrong_start {
        driver.request(Request::NoteStart { start, deposit: digest }).await?;
    }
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
        let earlier = match try_to_stage(api, request.clone(), finished).await? {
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

/// The upload that this one has `finished` came before it, whatever number it has got.
async fn try_to_stage(
    api: &Arc<CuratorApi>,
    request: Arc<DepositRequest>,
    finished: Option<Digest>,
) -> Result<(Staging, Option<Digest>), DepositError> {
    let (driver, sources) = (&api.driver, request.conversion.map(|it| it.sources));
    let recognise = || driver.query(|machine| machine.recognise(request.upload.digest, sources));
    let mut found = recognise();
    let mut has_unheard_node = false;
    if sources.is_some() && !found.is_known && !request.answer.new {
        let mut are_settled = api.are_old_uploads_settled.clone();
        has_unheard_node = timeout(WAIT_FOR_PEERS, are_settled.wait_for(|it| *it)).await.is_err();
        found = recognise();
    }
    // A run is compared with the old deposits' names, which also carry the digests of their entries.
    let is_old = found.record.as_ref().is_some_and(|it| it.reading.provenance.entries.is_none());
    // Another table or flag gives other sources, so only the spectra show what is to be replaced.
    let compares_all = request.only_new || request.answer.replace.is_some();
    let is_unknown_run = (sources.is_some() || compares_all) && !found.is_known;
    if is_old && found.removal.is_none() && !driver.storage().library.holds(&found.digest)
        || is_unknown_run
    {
        api.await_names().await?;
        found = recognise();
    }
    // In one look, so that each deposit is either compared or known to have gone since.
    let (earlier, has_unseen_removal) = driver.query(|machine| {
        let start = request.measured_at.filter(|_| request.only_new);
        let is_outdated = request.seen.as_ref().is_some_and(|it| *it != machine.removals_tag());
        (is_unknown_run.then(|| machine.to_compare(compares_all, start)), is_outdated)
    });
    if has_unseen_removal && request.only_new && !found.is_known {
        return Err(DepositError::Outdated);
    }

    // `lab watch` has asked its curator already about whatever may have been withdrawn.
    if let Some(origin) = request.origin().filter(|_| !found.is_known && !request.only_new) {
        found.same_file = driver.query(|machine| machine.made_of(origin))?;
    }
    let may_be_copy = request.is_by_command && !compares_all && !found.is_known;
    let originals = may_be_copy.then(|| driver.query(|it| it.to_compare(true, None)));
    let known = found.record.as_ref().map(|record| record.digest);
    let numbers = request.seen_deposits.zip(found.record.as_ref().map(|it| it.number));
    found.is_unseen = known != finished && numbers.is_some_and(|(seen, own)| seen < own);
    let touched = [found.digest, found.next];
    let (turn, own) = (api.parsers.clone().acquire_owned().await, api.clone());
    *request.parser.lock() = turn.ok();
    let staging = driver.storage().blocking(move |disk| {
        let compare = |it| doubts::compare(&request, it, has_unheard_node, (disk, &own.samples));
        let mut comparison = earlier.map(compare).transpose()?.unwrap_or_default();
        let originals = originals.unwrap_or_default();
        whole_copies::add_to(
            &mut comparison,
            &request,
            originals,
            &found.same_file.live,
            (disk, &own.samples),
        )?;
        staging::stage(disk, &request, &found, &Comparison { has_unseen_removal, ..comparison })
    });
    let staged = staging.await;
    touched.into_iter().for_each(|digest| driver.note_file(digest));
    Ok((staged?, known))
}
