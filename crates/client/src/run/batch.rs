//! Spectra that are searched together, and their answer.

use api::{IdentifyAnswer, QuerySpectrum, SearchAnswer, SpectrumResult};
use identify::PreparedBatch;
use spectra::SearchOptions;

use super::request::trim;

/// Spectra from one file that are searched together. A run may split it.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    /// Which of the run's files, from 0.
    pub file: usize,
    /// Each spectrum's place in the file, from 0.
    pub places: Vec<u32>,
    /// What mzTab calls each spectrum, where the answers may be written as that.
    pub native_ids: Vec<String>,
    pub spectra: Vec<QuerySpectrum>,
    /// Only a batch that is to be identified has them.
    pub decoys: Option<Decoys>,
    /// How much of the run's files had been read when the batch was closed.
    pub bytes_read: u64,
    /// Those of its hits and its decoys' hits, once it has been assessed.
    pub sources: crate::Sources,
}

/// What identifying needs beyond the peaks that the score reads.
#[derive(Clone, Debug, Default)]
pub struct Decoys {
    /// One for each spectrum of the batch.
    spectra: Vec<Option<QuerySpectrum>>,
    prepared: PreparedBatch,
}

impl Batch {
    /// An empty batch, whose spectra will each be searched with a decoy.
    pub fn with_decoys(file: usize) -> Batch {
        Batch { file, decoys: Some(Decoys::default()), ..Batch::default() }
    }

    /// Keeps of a valid spectrum only what its search needs, which is about a kilobyte.
    pub fn push(&mut self, place: u32, native_id: String, mut spectrum: QuerySpectrum) {
        spectrum.id.truncate(spectrum.id.floor_char_boundary(api::MAX_ID_BYTES));
        if let Some(decoys) = &mut self.decoys {
            let decoy = identify::decoy_of(&spectrum).map(trim);
            decoys.prepared.push(&spectrum, decoy.clone());
            decoys.spectra.push(decoy);
        }
        self.places.push(place);
        self.native_ids.push(native_id);
        self.spectra.push(trim(spectrum));
    }

    /// What is sent: the spectra, and then the decoys of those that have one.
    pub(super) fn queries(&self) -> impl Iterator<Item = &QuerySpectrum> {
        self.spectra.iter().chain(self.decoys.iter().flat_map(|it| it.spectra.iter().flatten()))
    }

    /// Keeps the first spectra, and returns the rest.
    pub(super) fn split_off(&mut self, kept: usize) -> Batch {
        fn rest_of<T>(all: &mut Vec<T>, kept: usize) -> Vec<T> {
            all.split_off(kept.min(all.len()))
        }
        Batch {
            sources: crate::Sources::default(),
            places: rest_of(&mut self.places, kept),
            native_ids: rest_of(&mut self.native_ids, kept),
            spectra: self.spectra.split_off(kept),
            decoys: self.decoys.as_mut().map(|Decoys { spectra, prepared }| Decoys {
                spectra: spectra.split_off(kept),
                prepared: prepared.split_off(kept),
            }),
            ..*self
        }
    }

    /// Takes the results of `rest` out of `answer`, which was given before that was split off.
    pub(super) fn split_answer(&self, rest: &Batch, answer: &mut SearchAnswer) -> SearchAnswer {
        let mut own = std::mem::take(&mut answer.results);
        let mut results = own.split_off(self.spectra.len());
        let own_decoys = self.queries().count() - self.spectra.len();
        own.extend(results.drain(rest.spectra.len()..rest.spectra.len() + own_decoys));
        let of_rest = SearchAnswer { results, ..answer.clone() };
        answer.results = own;
        of_rest
    }
}

#[derive(Clone, Debug)]
pub struct AnsweredBatch {
    pub batch: Batch,
    pub answer: SearchAnswer,
}

impl AnsweredBatch {
    /// Each spectrum with its place in the file and its hits.
    pub fn results(&self) -> impl Iterator<Item = (u32, &QuerySpectrum, &SpectrumResult)> {
        let queries = self.batch.places.iter().zip(&self.batch.spectra);
        queries.zip(&self.answer.results).map(|((place, query), result)| (*place, query, result))
    }

    /// Lets each spectrum compete with its decoy. The batch was made by [`Batch::with_decoys`].
    pub fn assess(mut self, options: &SearchOptions) -> (Batch, IdentifyAnswer) {
        let decoys = self.batch.decoys.take().expect("the batch has decoys");
        self.batch.sources.note(&self.answer.results);
        (self.batch, identify::assess_prepared(&decoys.prepared, self.answer, options))
    }
}
