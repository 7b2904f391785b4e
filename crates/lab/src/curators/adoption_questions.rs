//! An adoption brings no withdrawn scan back, withdraws no deposit and doubles no scan, unless its
//! curator says so.

use std::collections::{BTreeMap, BTreeSet};

use library::{Digest, Likeness};

use super::comparing::{gather_hashes, sample_reader};
use super::context::CuratorApi;
use super::error::DepositError;

const MAX_FILES_SHOWN: usize = 20;

/// Fails with a question if a file that is set aside has scans of a withdrawn deposit which
/// `revive` does not name.
pub async fn refuse_revival(api: &CuratorApi, revive: &[u32]) -> Result<(), DepositError> {
    let (driver, storage) = (api.driver.clone(), api.driver.storage());
    let (files, withdrawn) = driver.query(|machine| {
        let files = machine.set_aside().filter(|it| !machine.is_withdrawn(it));
        let numbered = |it| (it, machine.record_of(&it).map_or(0, |record| record.number));
        let withdrawn = machine.withdrawn_files().into_iter().map(numbered);
        let withdrawn = withdrawn.filter(|(_, number)| !revive.contains(number));
        (Vec::from_iter(files.copied()), Vec::from_iter(withdrawn))
    });
    if files.is_empty() || withdrawn.is_empty() {
        return Ok(());
    }
    let digests = withdrawn.iter().map(|(digest, _)| *digest).collect();
    gather_hashes(api, digests).await?;

    let from_log = sample_reader(driver);
    // The index keeps the files' hashes, so a retry goes on where a long look has stopped.
    let looking = storage.blocking(move |disk| {
        let with_reading = |digest| Some((digest, disk.library.reading_of(&digest)?.entries));
        let files = Vec::from_iter(files.into_iter().filter_map(with_reading));
        let (mut copies, mut numbers) = (BTreeSet::new(), BTreeSet::new());
        for (digest, number) in withdrawn.iter().filter(|it| disk.withdrawn_hashes.has(&it.0)) {
            let hashes = disk.withdrawn_hashes.read(digest)?;
            for (file, likeness) in disk.held_index.compare(&files, &from_log, &hashes)? {
                if likeness == Likeness::Scans {
                    copies.insert(file);
                    numbers.insert(*number);
                }
            }
        }
        Ok::<_, library::Error>((copies, numbers))
    });
    let (copies, numbers) = looking.await?;
    if copies.is_empty() {
        return Ok(());
    }
    let all = listed(&numbers.iter().chain(revive).copied().collect());
    let shown = shown(&copies);
    let words = format!(
        "no file was adopted, since spectra of the withdrawn deposit {} are in {} of them: {shown}. \
         Erase each with `spectramesh withdraw DIGEST`. To publish them all the same, add \
         --revive {all} (revive={all})",
        listed(&numbers),
        copies.len()
    );
    Err(DepositError::AdoptionAsks(words))
}

/// Fails with a question if a file that is set aside would replace a deposit which `replace` does
/// not name. Its sender got no receipt, and may have given it up.
pub async fn refuse_replacement(api: &CuratorApi, replace: &[u32]) -> Result<(), DepositError> {
    let files = api.driver.query(|machine| Vec::from_iter(machine.set_aside().copied()));
    let reading = api.driver.storage().blocking(move |disk| {
        let with_reading = |digest| Some((digest, disk.library.reading_of(&digest)?));
        Ok::<_, library::Error>(Vec::from_iter(files.into_iter().filter_map(with_reading)))
    });
    let files = reading.await?;
    let (replacements, numbers): (BTreeSet<_>, BTreeSet<_>) = api.driver.query(|machine| {
        let unasked = |&(file, provenance)| {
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

/// Fails with a question if a file that is set aside has scans of a live deposit which `beside` does
/// not name and the file does not replace. The other files count too, and go by 0.
pub async fn refuse_doubling(api: &CuratorApi, beside: &[u32]) -> Result<(), DepositError> {
    let (files, searched) = api.driver.query(|machine| {
        let files = machine.set_aside().filter(|it| !machine.is_withdrawn(it));
        (BTreeSet::from_iter(files.copied()), machine.files_to_be_searched())
    });
    if files.is_empty() {
        return Ok(());
    }
    let numbers = BTreeMap::from_iter(searched?.into_iter().chain(files.iter().map(|it| (*it, 0))));
    let (known, from_log) = (api.shared_scans.clone(), sample_reader(api.driver.clone()));
    let all = numbers.keys().copied().collect();
    let looking = api.driver.storage().blocking(move |disk| {
        let pairs = known.lock().find(&files, &all, disk, from_log)?;
        let with_reading = |(file, other)| Some((file, disk.library.reading_of(&file)?, other));
        Ok::<_, library::Error>(Vec::from_iter(pairs.into_iter().filter_map(with_reading)))
    });
    let pairs = looking.await?;
    let (copies, doubled): (BTreeSet<_>, BTreeSet<_>) = api.driver.query(|machine| {
        let unasked = |&(file, provenance, other)| {
            let replaced = machine.replaced_by_upload(file, provenance).map(|old| old.digest);
            let number = numbers[&other];
            (replaced != Some(other) && !beside.contains(&number)).then_some((file, number))
        };
        pairs.iter().filter_map(unasked).unzip()
    });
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
