//! Request bodies, made cheaply and ahead of time, because the load may share its cores with the mesh.

use std::collections::{HashMap, HashSet};

use api::{MAX_BATCH_SPECTRA, QuerySpectrum, SearchRequest};
use bytes::Bytes;
use futures::StreamExt;
use generator::{QueryMix, QuerySource};
use tokio::sync::mpsc;

use super::workload::{Batch, Workload};
use crate::mesh::Plan;

/// As many decimals as an instrument's MGF export has.
const MZ_DECIMALS: usize = 5;
const INTENSITY_DECIMALS: usize = 2;
const BYTES_PER_SPECTRUM: usize = 3000;

/// The requests of a run. They have the default search options.
#[derive(Clone)]
pub struct Requests {
    pub queries: QuerySource,
    pub min_score: Option<f64>,
}

impl Requests {
    pub fn new(plan: &Plan, workload: &Workload, stream: u64) -> Requests {
        let mix = QueryMix { stream, crowded: workload.hot_bins, ..Default::default() };
        Requests { queries: plan.queries(mix), min_score: workload.min_score }
    }

    pub fn body(&self, batch: &Batch) -> Bytes {
        let mut json = Vec::with_capacity(batch.spectra * BYTES_PER_SPECTRUM);
        json.push(b'{');
        if let Some(floor) = self.min_score {
            json.extend(format!("\"min_score\":{floor},").as_bytes());
        }
        json.extend(b"\"spectra\":[");
        for place in 0..batch.spectra {
            if place > 0 {
                json.push(b',');
            }
            self.write_spectrum(&mut json, batch, place);
        }
        json.extend(b"]}");
        json.into()
    }

    /// One spectrum of a batch, as read from the text that was sent.
    pub fn spectrum(&self, batch: &Batch, place: usize) -> QuerySpectrum {
        let mut json = Vec::new();
        self.write_spectrum(&mut json, batch, place);
        serde_json::from_slice(&json).expect("a generated spectrum is valid JSON")
    }

    pub fn precursor(&self, batch: &Batch, place: usize) -> (f64, u8) {
        self.queries.precursor(query_number(batch, place))
    }

    /// What every body says beside its spectra.
    pub fn options(&self) -> SearchRequest {
        SearchRequest { min_score: self.min_score, ..Default::default() }
    }

    fn write_spectrum(&self, json: &mut Vec<u8>, batch: &Batch, place: usize) {
        let spectrum = self.queries.spectrum(query_number(batch, place));
        let mut digits = itoa::Buffer::new();
        json.extend(b"{\"id\":\"");
        json.extend(digits.format(place).as_bytes());
        json.extend(b"\",\"charge\":");
        json.extend(digits.format(spectrum.charge.unwrap_or(0)).as_bytes());
        json.extend(b",\"precursor_mz\":");
        write_decimal::<MZ_DECIMALS>(json, spectrum.precursor_mz);
        json.extend(b",\"mz\":");
        write_array::<MZ_DECIMALS>(json, &spectrum.mz);
        json.extend(b",\"intensity\":");
        write_array::<INTENSITY_DECIMALS>(json, &spectrum.intensity);
        json.push(b'}');
    }
}

fn query_number(batch: &Batch, place: usize) -> u64 {
    batch.number * MAX_BATCH_SPECTRA as u64 + place as u64
}

fn write_array<const DECIMALS: usize>(json: &mut Vec<u8>, numbers: &[f64]) {
    json.push(b'[');
    for &number in numbers {
        write_decimal::<DECIMALS>(json, number);
        json.push(b',');
    }
    json.pop_if(|last| *last == b',');
    json.push(b']');
}

fn write_decimal<const DECIMALS: usize>(json: &mut Vec<u8>, number: f64) {
    let unit = 10u64.pow(DECIMALS as u32);
    let scaled = (number * unit as f64 + 0.5) as u64;
    json.extend_from_slice(itoa::Buffer::new().format(scaled / unit).as_bytes());
    let (mut fraction, mut rest) = ([b'0'; DECIMALS], (scaled % unit) as u32);
    for digit in fraction.iter_mut().rev() {
        *digit += (rest % 10) as u8;
        rest /= 10;
    }
    json.push(b'.');
    json.extend_from_slice(&fraction);
}

/// The bodies of a run's batches, in order. As many as fit in memory are made before it starts.
/// If batches repeat, all are.
pub struct Supply {
    ready: mpsc::Receiver<(Batch, Bytes)>,
}

impl Supply {
    pub fn start(requests: Requests, batches: Vec<Batch>, memory: usize, threads: usize) -> Supply {
        let bytes: usize = batches.iter().map(|batch| batch.spectra * BYTES_PER_SPECTRUM).sum();
        let room = (batches.len() as f64 * memory as f64 / bytes.max(1) as f64) as usize;
        let mut numbers = HashSet::new();
        let is_new: Vec<bool> = batches.iter().map(|batch| numbers.insert(batch.number)).collect();
        let repeats = numbers.len() < batches.len();
        let room = if repeats { batches.len() } else { room.min(batches.len()) };
        let (sender, ready) = mpsc::channel(room.max(1));
        tokio::spawn(async move {
            let make = |(batch, is_new): (Batch, bool)| {
                let requests = requests.clone();
                tokio::task::spawn_blocking(move || (batch, is_new.then(|| requests.body(&batch))))
            };
            let batches = futures::stream::iter(batches.into_iter().zip(is_new));
            let mut bodies = batches.map(make).buffered(threads);
            let mut earlier = HashMap::<u64, Bytes>::new();
            while let Some(Ok((batch, body))) = bodies.next().await {
                let body = body.unwrap_or_else(|| earlier[&batch.number].clone());
                if repeats {
                    earlier.insert(batch.number, body.clone());
                }
                if sender.send((batch, body)).await.is_err() {
                    return;
                }
            }
        });
        Supply { ready }
    }

    pub fn is_stocked(&self) -> bool {
        self.ready.capacity() == 0 || self.ready.is_closed()
    }

    pub async fn next(&mut self) -> Option<(Batch, Bytes)> {
        self.ready.recv().await
    }
}

#[cfg(test)]
mod tests {
    use generator::World;

    use super::*;

    #[test]
    fn a_body_holds_the_generated_spectra() {
        let queries = World::new(1).queries(QueryMix::default());
        let requests = Requests { queries: queries.clone(), min_score: Some(0.7) };
        let batch = Batch {
            number: 2,
            scheduled: Default::default(),
            researcher: 0,
            spectra: 3,
            greedy: false,
        };
        let mut request = api::parse_search(&requests.body(&batch)).unwrap();
        let (sent, generated) = (request.spectra.remove(2), queries.spectrum(402));
        assert_eq!(sent, requests.spectrum(&batch, 2));
        assert_eq!(sent.mz.len(), generated.mz.len());
        let close = |a: &[f64], b: &[f64], by| a.iter().zip(b).all(|(a, b)| (a - b).abs() < by);
        assert!(close(&sent.mz, &generated.mz, 1e-5));
        assert!(close(&sent.intensity, &generated.intensity, 1e-2));
        assert_eq!(SearchRequest { spectra: Vec::new(), ..request }, requests.options());
    }
}
