//! An adoption brings no withdrawn scan back, withdraws no deposit and doubles no scan, unless its
//! curator says so.

use std::collections::BTreeSet;

use api::Answer;
use library::Digest;

use super::comparing::{gather_hashes, hashes_reader};
use super::context::CuratorApi;
use super::error::DepositError;
use crate::machine::{Sender, Upload};

const MAX_FILES_SHOWN: usize = 20;

/// Files that are set aside, each with the number of a deposit that it has scans of.
type Copies = Vec<(Digest, u32)>;

/// Fails with the first question about the `files` that the curator has not answered.
pub async fn ask(
    api: &CuratorApi,
    files: &BTreeSet<Digest>,
    answer: Answer,
    replace: &[u32],
) -> Result<(), DepositError> {
    let (revived, doubled) = copies_among(api, files, &answer).await?;
    refuse_revival(revived, &answer.revive)?;
    refuse_replacement(api, replace).await?;
    refuse_doubling(doubled, &answer.beside)
}

/// Those of removed deposits and those of live ones, as the lab judges an upload with this `answer`.
async fn copies_among(
    api: &CuratorApi,
    files: &BTreeSet<Digest>,
    answer: &Answer,
) -> Result<(Copies, Copies), DepositError> {
    let (driver, mut files) = (&api.driver, files.clone());
    driver.query(|machine| files.retain(|it| !machine.is_withdrawn(it)));
    if files.is_empty() {
        return Ok(Default::default());
    }
    let others = driver.query(|machine| machine.to_compare_for_adoption())?.without_unnumbered();
    let without_hashes = gather_hashes(api, others.withdrawn.clone()).await?;
    let waived = BTreeSet::from_iter(driver.storage().withdrawn_hashes.list().1);
    let (known, from_log) = (api.shared_scans.clone(), hashes_reader(driver.clone()));
    let looking = driver.storage().blocking(move |disk| {
        let found = known.lock().find(&files, others, disk, from_log)?;
        let readings = disk.readings(&files)?;
        let with_reading = |(file, found)| Some((file, *readings.get(&file)?, found));
        Ok::<_, library::Error>(Vec::from_iter(found.into_iter().filter_map(with_reading)))
    });
    let (mut revived, mut doubled) = (Copies::new(), Copies::new());
    for (bytes, provenance, mut found) in looking.await? {
        (found.without_hashes, found.waived) = (without_hashes.clone(), waived.clone());
        let (answer, sender) = (answer.clone(), Sender::Command);
        let file = Upload { bytes, provenance, answer, sender, ..Upload::default() };
        for suspect in driver.query(|machine| machine.judge_adoption(&file, &found)) {
            let copies = if suspect.standing.is_removed() { &mut revived } else { &mut doubled };
            copies.push((bytes, suspect.number));
        }
    }
    Ok((revived, doubled))
}

fn refuse_revival(copies: Copies, revive: &[u32]) -> Result<(), DepositError> {
    let (copies, numbers): (BTreeSet<_>, BTreeSet<_>) = copies.into_iter().unzip();
    if copies.is_empty() {
        return Ok(());
    }
    let all = listed(&numbers.iter().chain(revive).copied().collect());
    let shown = shown(&copies);
    let words = format!(
        "no file was adopted, since spectra of the withdrawn deposit {} are or may be in {} of them: \
         {shown}. Erase each with `spectramesh withdraw DIGEST`. To publish them all the same, add \
         --revive {all} (revive={all})",
        listed(&numbers),
        copies.len()
    );
    Err(DepositError::AdoptionAsks(words))
}

/// Fails with a question if a file that is set aside would replace a deposit which `replace` does
/// not name. Its sender got no receipt, and may have given it up.
async fn refuse_replacement(api: &CuratorApi, replace: &[u32]) -> Result<(), DepositError> {
    let files = api.driver.query(|machine| Vec::from_iter(machine.set_aside().copied()));
    let files = api.driver.storage().blocking(move |disk| disk.readings(&files)).await?;
    let (replacements, numbers): (BTreeSet<_>, BTreeSet<_>) = api.driver.query(|machine| {
        let unasked = |(&file, &provenance)| {
            let old = machine.replaced_by_upload(file, provenance)?;
            let is_gone = machine.is_withdrawn(&old.digest) || machine.is_withdrawn(&file);
            (!is_gone && !replace.contains(&old.number)).then_some((file, old.number))
        };
        files.iter().filter_map(unasked).unzip()
    });
    if replacements.is_empty() {
        return Ok(());
    }
    let all = listed(&numbers.iter().chain(replace).copied().collect());
    Err(DepositError::AdoptionAsks(format!(
        "no file was adopted, since {} of them would replace deposit {}, and withdraw that for \
         good: {}. Erase each with `spectramesh withdraw DIGEST`, or send it again with its context. \
         To adopt them with the old deposit's context, add --replace={all} (replace={all})",
        replacements.len(),
        listed(&numbers),
        shown(&replacements)
    )))
}

fn refuse_doubling(copies: Copies, beside: &[u32]) -> Result<(), DepositError> {
    let (copies, doubled): (BTreeSet<_>, BTreeSet<_>) = copies.into_iter().unzip();
    if copies.is_empty() {
        return Ok(());
    }
    let all = listed(&doubled.iter().chain(beside).copied().collect());
    let zero = if doubled.contains(&0) { " (0 is another of these files)" } else { "" };
    Err(DepositError::AdoptionAsks(format!(
        "no file was adopted, since spectra of deposit {}{zero} are in {} of them: {}. Delete each \
         unwanted `log/DIGEST.deposit`, and restart the node. To have those spectra twice, add \
         --beside {all} (beside={all})",
        listed(&doubled),
        copies.len(),
        shown(&copies)
    )))
}

fn listed(numbers: &BTreeSet<u32>) -> String {
    Vec::from_iter(numbers.iter().map(u32::to_string)).join(",")
}

fn shown(files: &BTreeSet<Digest>) -> String {
    Vec::from_iter(files.iter().take(MAX_FILES_SHOWN).map(|it| library::hex(it))).join(", ")
}
