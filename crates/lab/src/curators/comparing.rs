//! Looking an upload's scans up among those of the lab's deposits, present and withdrawn.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use api::Replace;
use library::{Digest, SpectrumHashes};
use tokio::time::timeout;

use super::context::CuratorApi;
use super::error::DepositError;
use super::parse::{self, DepositRequest};
use crate::machine::{Comparison, Refusal, Sender, ToCompare};
use crate::replication::withdrawn_hashes::gather;
use crate::storage::Storage;

/// For so long an upload waits for the index of hashes to be built. A client waits 15 s.
const WAIT_FOR_INDEX: Duration = Duration::from_secs(10);
/// That is enough for a deposit of half a million spectra.
const WAIT_FOR_KEEPING: Duration = Duration::from_secs(3);

pub async fn compare(
    api: &CuratorApi,
    request: &Arc<DepositRequest>,
    ToCompare { held, withdrawn }: ToCompare,
) -> Result<Comparison, DepositError> {
    let (driver, storage) = (&api.driver, api.driver.storage());
    let asks_again = request.sender != Sender::Http;
    let without_hashes = gather(storage, driver.peers(), withdrawn, asks_again).await?;
    let without_hashes = without_hashes.ok_or(Refusal::NoPeer)?;
    let (withdrawn, waived) = storage.withdrawn_hashes.list();
    let comparison =
        Comparison { without_hashes, waived: waived.into_iter().collect(), ..Default::default() };
    if held.is_empty() && withdrawn.is_empty() {
        return Ok(comparison);
    }

    let (mut own, of_run) = hashes_of(api, request).await?;
    let (request, driver) = (request.clone(), driver.clone());
    let runtime = tokio::runtime::Handle::current();
    let looking = storage.blocking(move |disk| {
        let with_reading = |(digest, recorded): (Digest, Option<_>)| {
            Some((digest, recorded.or_else(|| disk.library.reading_of(&digest))?.entries))
        };
        let from_log = |digest: &Digest| {
            let _within = runtime.enter();
            disk.library.spectrum_hashes(digest).inspect_err(|_| driver.note_file(*digest))
        };
        let held = Vec::from_iter(held.into_iter().filter_map(with_reading));
        let held = disk.held_index.compare(&held, from_log, &mut own, &of_run)?;
        let withdrawn = Vec::from_iter(withdrawn.into_iter().map(|digest| (digest, None)));
        let kept = |digest: &Digest| disk.withdrawn_hashes.read(digest);
        let withdrawn = disk.withdrawn_index.compare(&withdrawn, kept, &mut own, &of_run)?;
        let mut namesakes = Vec::from_iter(held.keys().copied());
        namesakes.retain(|digest| is_namesake(disk, &request, digest));
        Ok::<_, library::Error>(Comparison { held, withdrawn, namesakes, ..comparison })
    });
    // The work goes on, so the next try finds more of it done.
    let mut looking = std::pin::pin!(looking);
    loop {
        match timeout(WAIT_FOR_INDEX, &mut looking).await {
            Ok(comparison) => return Ok(comparison?),
            Err(_) => match storage.held_index.lacking() + storage.withdrawn_index.lacking() {
                0 => {}
                lacking => return Err(DepositError::Hashing(lacking)),
            },
        }
    }
}

/// Before a withdrawal is confirmed, since the disk may be lost before the deposit is erased. If
/// this fails or takes long, the erasure sees to it.
pub async fn keep_hashes(api: &CuratorApi) {
    let (storage, withdrawn) =
        (api.driver.storage().clone(), api.driver.query(|it| it.withdrawn_files()));
    let keeping = tokio::spawn(async move { gather(&storage, &[], withdrawn, false).await });
    let _ = timeout(WAIT_FOR_KEEPING, keeping).await;
}

/// The upload is the very file of a withdrawn deposit, so it shows the scans that the lab has erased.
pub async fn learn(
    api: &CuratorApi,
    request: &Arc<DepositRequest>,
    digest: Digest,
) -> Result<(), DepositError> {
    let storage = api.driver.storage();
    if storage.withdrawn_hashes.has(&digest) || storage.library.holds(&digest) {
        return Ok(());
    }
    let sample = hashes_of(api, request).await?.0.into_sample();
    if !sample.is_empty() {
        storage.blocking(move |disk| disk.withdrawn_hashes.keep(&digest, &sample)).await?;
    }
    Ok(())
}

/// Those of the upload's entries, and those that its sender has made of its run.
async fn hashes_of(
    api: &CuratorApi,
    request: &Arc<DepositRequest>,
) -> Result<(SpectrumHashes, Vec<u64>), DepositError> {
    let (_turn, request) = (api.parsers.acquire().await, request.clone());
    let hashing = api.driver.storage().blocking(move |_| {
        let (mut own, mut bytes) = (SpectrumHashes::default(), Vec::new());
        parse::survey(&request, |entry| own.push(entry))?;
        if let Some(file) = &request.marks {
            file.read()
                .and_then(|mut it| it.read_to_end(&mut bytes))
                .map_err(library::Error::from)?;
        }
        Ok((own, Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes))))
    });
    hashing.await
}

fn is_namesake(disk: &Storage, request: &DepositRequest, digest: &Digest) -> bool {
    let name =
        || disk.library.name_of(digest).or_else(|| Some(disk.library.verify(digest).ok()?.name));
    request.answer.replace == Some(Replace::Known) && name().is_some_and(|it| it == request.name)
}
