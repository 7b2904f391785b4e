//! Gathers the evidence on an upload, and carries out the machine's verdict.

use std::sync::Arc;

use library::{Digest, SpectrumHashes};
use spectra::ShortDigest;

use super::context::CuratorApi;
use super::error::DepositError;
use super::known_files::{self, KnownFiles, Staged};
use super::parse::DepositRequest;
use super::{comparing, doubts};
use crate::machine::{Doubt, Link, Objection, Recognised, Request, Sender, Verdict, judge_upload};
use crate::storage::Storage;

pub enum Staging {
    Done(Staged),
    /// This earlier upload must be discarded, and then the upload staged again.
    After(Digest),
}

/// With the digest of the recorded deposit that the files were, if any. The upload that this one has
/// `awaited` came before it, whatever number it has got.
pub async fn stage(
    api: &Arc<CuratorApi>,
    request: &Arc<DepositRequest>,
    awaited: Option<Digest>,
) -> Result<(Staging, Option<Digest>), DepositError> {
    let (driver, sources) = (&api.driver, request.conversion.map(|it| it.sources));
    let recognise = || driver.query(|machine| machine.recognise(request.upload.digest, sources));
    let is_asked = request.sender != Sender::Http;
    let _turn = if is_asked { Some(api.comparing.lock().await) } else { None };
    if request.sender == Sender::Watcher {
        // The lab's other nodes may have saved a deposit just now.
        driver.request(Request::CatchUp).await?;
    }
    let mut found = recognise();
    // The old deposits' names carry the digests of their entries.
    let is_old = found.record.as_ref().is_some_and(|it| it.reading.provenance.entries.is_none());
    if is_old && found.removal.is_none() && !driver.storage().library.holds(&found.digest) {
        api.await_names().await?;
        found = recognise();
    }
    let mut recorded = found.record.as_ref().map(|record| record.digest);
    let numbers = request.seen_deposits.zip(found.record.as_ref().map(|it| it.number));
    found.is_unseen = recorded != awaited && numbers.is_some_and(|(seen, own)| seen < own);
    let touched = [found.digest, found.next];
    let mut staged = judge_and_stage(api, request, Arc::new(found)).await;
    // The same files may have been sent to another node too, and have got their number meanwhile.
    let found = Recognised { is_unseen: true, ..recognise() };
    if staged.is_err() && found.record.as_ref().is_some_and(|it| Some(it.digest) != recorded) {
        recorded = Some(found.digest);
        request.parser.lock().take();
        staged = judge_and_stage(api, request, Arc::new(found)).await;
    }
    touched.into_iter().for_each(|digest| driver.note_file(digest));
    Ok((staged?, recorded))
}

async fn judge_and_stage(
    api: &Arc<CuratorApi>,
    request: &Arc<DepositRequest>,
    found: Arc<Recognised>,
) -> Result<Staging, DepositError> {
    let (driver, upload, mut known) = (&api.driver, request.to_judge(), None);
    if found.is_known && found.removal.is_none() {
        let (_turn, request, found) = (api.parsers.acquire().await, request.clone(), found.clone());
        let reading =
            driver.storage().blocking(move |disk| KnownFiles::read(disk, &request, &found));
        known = Some(reading.await?);
    } else if driver.query(|machine| machine.is_withdrawn(&found.digest)) {
        // The refusal matters more than a file that cannot be read.
        let _ = comparing::learn(api, request, found.digest).await;
    }
    let link_of = |it| driver.query(|own| own.link_of(found.digest, it, request.revival.is_some()));
    let evidence = known.as_ref().map(|it| it.evidence(link_of)).unwrap_or_default();
    let mut verdict = judge_upload(&upload, &found, evidence);
    let compare = async |digests| {
        let to_compare = driver.query(|machine| machine.to_compare(upload.sender))?;
        let comparison = comparing::compare(api, request, to_compare).await?;
        Ok::<_, DepositError>(driver.query(|it| it.judge_copies(&upload, digests, &comparison)))
    };
    match verdict {
        Verdict::Compare(reread) => verdict = compare((found.next, reread)).await?,
        // The file was set aside, and a copy may have been saved since.
        Verdict::Same if found.record.is_none() && evidence.link == Link::None => {
            match compare((found.digest, None)).await? {
                Verdict::Saves { replaced: None, .. } => {}
                Verdict::Saves { .. } => verdict = Verdict::DiscardFirst,
                objection => verdict = objection,
            }
        }
        _ => {}
    }
    // A command that is still retrying must overrule no removal that has come since it began.
    if let (Verdict::Saves { replaced, .. }, Some((removed, _))) = (&verdict, request.revival)
        && *replaced == Some(removed)
        && request.seen.as_ref().is_some_and(|it| *it != driver.query(|it| it.removals_tag()))
    {
        return Err(DepositError::MayBeWithdrawn);
    }
    let link = match verdict {
        Verdict::Saves { replaced: Some(old), .. } => {
            let revival = request.revival.filter(|it| it.0 == old).map(|it| it.1);
            Some(driver.query(|it| it.link_to(found.next, old, revival, request.seen_kept))?)
        }
        _ => None,
    };
    let turn = api.parsers.clone().acquire_owned().await;
    *request.parser.lock() = turn.ok();
    let request = request.clone();
    driver
        .storage()
        .blocking(move |disk| carry_out(verdict, disk, &request, &found, known, link))
        .await
}

/// Blocks.
fn carry_out(
    verdict: Verdict,
    disk: &Storage,
    request: &DepositRequest,
    found: &Recognised,
    known: Option<KnownFiles>,
    link: Option<ShortDigest>,
) -> Result<Staging, DepositError> {
    // A repeat of a restoration finds the deposit there.
    let is_about_a_loss = matches!(
        verdict,
        Verdict::Restores | Verdict::Same | Verdict::Ask(Doubt::LostAndReadOtherwise)
    );
    let may_restore = is_about_a_loss && found.record.is_some() && request.answer.replace.is_none();
    if request.is_by_dropped_command && !may_restore {
        return Err(DepositError::DroppedCommand);
    }
    let known = || known.expect("only known files get this verdict");
    let record = || found.record.as_ref().expect("only a recorded deposit gets this verdict");
    let mut staged = match verdict {
        Verdict::Same => known().confirm(found.digest),
        Verdict::Restores => known().restore(disk, request, record())?,
        Verdict::Compare(_) => unreachable!("the comparison has been made"),
        Verdict::Saves { waived, .. } => {
            let staged = Staged::anew(disk, request, found.next, link)?;
            let none = SpectrumHashes::default();
            waived.iter().try_for_each(|digest| disk.withdrawn_hashes.keep(digest, &none))?;
            staged
        }
        Verdict::DiscardFirst => return Ok(Staging::After(found.digest)),
        Verdict::Ask(Doubt::OtherFlags) => return Err(known_files::ask_about_flags(record())),
        Verdict::Ask(Doubt::LostAndReadOtherwise) => return Err(known().ask_about_loss(record())),
        Verdict::Ask(Doubt::Copies { same, possible, is_known }) => {
            return Err(doubts::ask(&same, &possible, is_known));
        }
        Verdict::Refuse(objection) => return Err(objection.into()),
    };
    if request.answer.replace.is_some() && staged.manifest.provenance.replaces.is_none() {
        let why = match found.is_known {
            true => "these files are this deposit already, and are still read alike",
            false => "no deposit was found that these files repeat",
        };
        staged.report.warnings.push(format!(
            "nothing was replaced, since {why}. To take another deposit back, run `spectramesh withdraw`"
        ));
    }
    Ok(Staging::Done(staged))
}

impl From<Objection> for DepositError {
    fn from(objection: Objection) -> DepositError {
        match objection {
            Objection::Refusal(refusal) => refusal.into(),
            Objection::Removed(number) => DepositError::Removed(number),
            Objection::Replaced { old, new } => DepositError::Replaced { old, new },
            Objection::NotOfTheseFiles(number) => DepositError::NotOfTheseFiles(number),
            Objection::Withdrawn(number) => DepositError::Withdrawn(number),
            Objection::Overtaken(number) => DepositError::Overtaken(number),
            Objection::AfterAnother => DepositError::AfterAnother,
        }
    }
}
