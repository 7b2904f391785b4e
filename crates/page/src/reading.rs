//! A file's spectra for the page, which keeps them whole so that it can draw them.

use api::{QuerySpectrum, SearchRequest};
use client::Misfits;
use serde::{Deserialize, Serialize};

use crate::{Failure, Host, tell};

const ENTRIES_AT_ONCE: usize = 500;

/// A spectrum in a message's head. In the body, its m/z and then its intensities are doubles.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    id: String,
    precursor_mz: f64,
    charge: Option<i64>,
    peaks: usize,
}

impl Outline {
    fn of(spectrum: QuerySpectrum, body: &mut Vec<u8>) -> Outline {
        let QuerySpectrum { mut id, precursor_mz, charge, mz, intensity } = spectrum;
        id.truncate(id.floor_char_boundary(api::MAX_ID_BYTES));
        body.extend(mz.iter().chain(&intensity).flat_map(|number| number.to_le_bytes()));
        Outline { id, precursor_mz, charge, peaks: mz.len() }
    }

    pub fn with_peaks(self, numbers: &mut impl Iterator<Item = f64>) -> QuerySpectrum {
        let Outline { id, precursor_mz, charge, peaks } = self;
        let mut array = || numbers.take(peaks).collect();
        QuerySpectrum { id, precursor_mz, charge, mz: array(), intensity: array() }
    }
}

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
enum Entry {
    Spectrum(Outline),
    Problem(String),
}

/// What is known of a file once it has been read to its end.
#[derive(Serialize)]
pub struct WholeFile {
    /// Of all entries.
    digest: String,
    /// Those of `spectramesh search`, with the ones about the whole file first.
    warnings: Vec<String>,
    misfits: Misfits,
}

/// Tells of every entry. A file that is cut off is a failure.
pub fn read(host: impl Host, name: &str) -> Result<WholeFile, Failure> {
    let (mut reader, mut digest) = (formats::read_queries(host, name)?, blake3::Hasher::new());
    let mut misfits = Misfits::new(&SearchRequest::default().for_sightings());
    loop {
        let (mut entries, mut body, mut failure) = (Vec::new(), Vec::new(), None);
        for entry in reader.by_ref().take(ENTRIES_AT_ONCE) {
            entries.push(match entry {
                Ok(named) => {
                    misfits.note(&named.acquisition, &named.spectrum);
                    let spectrum = QuerySpectrum::new(named.id, named.spectrum);
                    Entry::Spectrum(Outline::of(spectrum, &mut body))
                }
                Err(problem) if problem.fatal || problem.cut_off => {
                    failure = Some(problem);
                    break;
                }
                Err(problem) => Entry::Problem(problem.to_string()),
            });
        }
        digest.update(&serde_json::to_vec(&entries)?).update(&body);
        tell(host, "entries", &entries, &body);
        match failure {
            Some(problem) => return Err(problem.into()),
            None if entries.len() < ENTRIES_AT_ONCE => break,
            None => {}
        }
    }
    let mut warnings = reader.warnings();
    warnings.sort_by_key(|warning| warning.entry.is_some());
    let warnings = warnings.iter().map(ToString::to_string).collect();
    Ok(WholeFile { digest: digest.finalize().to_string(), warnings, misfits })
}
