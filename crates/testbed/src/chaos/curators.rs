//! Deposits, and what a lab's operator does when the lab says that it has lost some.

use std::time::Duration;

use api::DepositRecord;
use bytes::Bytes;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

use super::history::Attempt;
use super::stage::{Lab, Stage};
use crate::checker::{Promise, SentDeposit};
use crate::load::{Refusal, file_of};
use crate::oracle::Deposit;

/// A lab has several, so that its deposits race, and new files come while others are in doubt.
pub const CURATORS_PER_LAB: u64 = 2;

/// Sends files until the stage is closed, each until it has a receipt.
pub async fn curate(stage: &Stage, lab: &Lab, seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut sent = Vec::new();
    loop {
        sleep(Duration::from_millis(random.random_range(200..3_000))).await;
        if stage.is_closed() {
            return;
        }
        let node = random.random_range(0..lab.nodes.len());
        if !sent.is_empty() && random.random_bool(0.15) {
            // The same bytes must get the same number, whatever has happened since.
            let _ = send(stage, lab, node, sent[random.random_range(0..sent.len())]).await;
        } else {
            let spectra = if random.random_bool(0.03) { 1000 } else { random.random_range(1..60) };
            sent.push(deposit_new(stage, lab, node, spectra).await);
        }
    }
}

/// Returns the file's name, once it has a receipt or the run has given up.
pub async fn deposit_new(stage: &Stage, lab: &Lab, first_node: usize, spectra: u32) -> usize {
    let start = stage.now();
    let file = {
        let files = &mut stage.history().files;
        let content = Deposit::Generated {
            source: lab.source.clone(),
            deposit: files.len() as u32 + 1,
            spectra,
        };
        files.push(SentDeposit {
            lab: lab.listed.name.clone(),
            content,
            first_sent: start,
            receipts: Vec::new(),
        });
        files.len() - 1
    };
    let mut is_first = true;
    let sending = stage.try_each_node(lab, first_node, async |node| {
        let outcome = send(stage, lab, node, file).await;
        if std::mem::take(&mut is_first) {
            let (node, during) = (lab.nodes[node].clone(), start..stage.now());
            let refusal = outcome.clone().err();
            if let Some(reason) = &refusal {
                let name = file_name(file);
                stage.note(format_args!(
                    "{node} did not take {name}, sent at {start:.3?}: {reason}"
                ));
            }
            stage.history().first_attempts.push(Attempt { lab: lab.place, node, during, refusal });
        }
        outcome
    });
    if let Err(reason) = sending.await {
        stage.fail(format!("{} never took {}: {reason}", lab.listed.name, file_name(file)));
    }
    file
}

pub fn file_name(file: usize) -> String {
    format!("file-{file}.mgf")
}

/// One attempt. A receipt goes on record.
async fn send(stage: &Stage, lab: &Lab, node: usize, file: usize) -> Result<(), String> {
    send_with(stage, lab, node, file, false).await
}

async fn send_with(
    stage: &Stage,
    lab: &Lab,
    node: usize,
    file: usize,
    revives: bool,
) -> Result<(), String> {
    let spectra = u64::from(stage.history().files[file].content.spectra());
    let (name, body) = (file_name(file), contents(stage, file).await);
    let outcome = match revives {
        true => stage.curator(lab).revive(node, &name, body).await,
        false => stage.curator(lab).deposit(node, &name, body).await,
    };
    let text = match outcome {
        Ok(receipt) if receipt.lab == lab.listed.name && receipt.spectra == spectra => {
            stage.history().files[file].receipts.push((stage.now(), receipt.deposit));
            if revives {
                stage.history().revived.insert((file, receipt.deposit), receipt.digest);
            }
            return Ok(());
        }
        Ok(receipt) => format!("{receipt:?}"),
        Err(refusal) if refusal.is_transient() => return Err(refusal.into()),
        Err(refusal @ Refusal { status: Some(409), .. }) if stage.history().is_withdrawn(file) => {
            return Err(refusal.into());
        }
        Err(refusal) => refusal.into(),
    };
    let detail = format!("{} answered {name}, of {spectra} spectra, with {text}", lab.nodes[node]);
    stage.history().violations.push(Promise::Saved.broken(detail));
    Err(text)
}

/// Learns the number that a file has after a loss. A lab that refuses it as withdrawn still lists it,
/// unless only its hashes are left. It is then revived, so that its withdrawal can be repeated too.
pub async fn deposit_again(stage: &Stage, lab: &Lab, file: usize) -> Result<(), String> {
    let Err(refusal) = send(stage, lab, 0, file).await else { return Ok(()) };
    if stage.history().is_withdrawn(file) && refusal.contains("(revive=0)") {
        return send_with(stage, lab, 0, file, true).await;
    }
    let records = stage.curator(lab).list(0).await.into_iter().flat_map(|list| list.deposits);
    for record in records.filter(|record| record.withdrawn) {
        if record.digest == digest(stage, file, record.deposit).await {
            stage.history().files[file].receipts.push((stage.now(), record.deposit));
            return Ok(());
        }
    }
    Err(refusal)
}

/// What the file goes by as the deposit of this number.
pub async fn digest(stage: &Stage, file: usize, number: u32) -> String {
    if let Some(later) = stage.history().revived.get(&(file, number)) {
        return later.clone();
    }
    blake3::hash(&contents(stage, file).await).to_string()
}

async fn contents(stage: &Stage, file: usize) -> Bytes {
    let content = stage.history().files[file].content.clone();
    file_of(content).await
}

/// The lab's operator sends again the files that its nodes ask for. Returns how many they took.
///
/// No fault has touched what was acknowledged before `safe_until`. Asking for one of those is a
/// violation: obliging in silence would hide the very loss that a run is there to find.
pub async fn operate(stage: &Stage, lab: &Lab, safe_until: Duration) -> usize {
    let safe_until = if lab.was_corrupted.get() { Duration::ZERO } else { safe_until };
    let mut restored = 0;
    for node in 0..lab.nodes.len() {
        restored += restore(stage, lab, node, safe_until).await;
    }
    restored
}

/// By its name. That is kept in the file and in the directory, so only after a restore may the
/// operator have to compare digests.
async fn recognise(stage: &Stage, lab: &Lab, lost: &DepositRecord) -> Option<usize> {
    let own: Vec<_> = stage.history().files_of(&lab.listed.name).collect();
    if !lost.name.is_empty() || stage.history().restores.is_empty() {
        return own.into_iter().find(|&file| file_name(file) == lost.name);
    }
    for file in own.into_iter().rev() {
        if digest(stage, file, lost.deposit).await == lost.digest {
            return Some(file);
        }
    }
    None
}

/// Newest first, since any order must do.
async fn restore(stage: &Stage, lab: &Lab, node: usize, safe_until: Duration) -> usize {
    let Ok(list) = stage.curator(lab).list(node).await else { return 0 };
    let mut restored = 0;
    for lost in list.deposits.iter().rev().filter(|record| record.restore.is_some()) {
        let Some(file) = recognise(stage, lab, lost).await else { continue };
        let acknowledged =
            stage.history().files[file].receipts.iter().map(|receipt| receipt.0).min();
        if send(stage, lab, node, file).await.is_err() {
            continue;
        }
        restored += 1;
        if acknowledged.is_some_and(|acknowledged| acknowledged < safe_until) {
            let detail = format!(
                "{} lost deposit {}, which no fault destroyed",
                lab.nodes[node], lost.deposit
            );
            stage.history().violations.push(Promise::Saved.broken(detail));
        }
    }
    restored
}

/// Whether the node lists exactly the acknowledged files, each under its receipt's number, and the
/// withdrawn ones as such and without their names.
pub async fn audit(stage: &Stage, lab: &Lab, node: usize) -> Result<(), String> {
    let list = stage.curator(lab).list(node).await?;
    let listed: Vec<_> = list
        .deposits
        .into_iter()
        .map(|record| (record.deposit, record.name, record.withdrawn))
        .collect();
    let history = stage.history();
    let expected = history.files_of(&lab.listed.name).filter_map(|file| {
        let withdrawn = history.is_withdrawn(file);
        let name = if withdrawn { String::new() } else { file_name(file) };
        Some((history.number_of(file)?, name, withdrawn))
    });
    let mut acknowledged: Vec<_> = expected.collect();
    acknowledged.sort();
    match (0..listed.len().max(acknowledged.len()))
        .find(|&at| listed.get(at) != acknowledged.get(at))
    {
        Some(at) => Err(format!(
            "it lists {:?} where the receipts say {:?}",
            listed.get(at),
            acknowledged.get(at)
        )),
        None => Ok(()),
    }
}
