//! Records of a whole run, kept as bytes. As structures they would take three times the memory.

use std::marker::PhantomData;

use api::Hit;
use formats::Acquisition;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A list that gives copies of its items.
pub struct Packed<T>(Vec<Box<[u8]>>, PhantomData<T>);

impl<T> Default for Packed<T> {
    fn default() -> Self {
        Packed(Vec::new(), PhantomData)
    }
}

impl<T: Serialize + DeserializeOwned> Packed<T> {
    pub fn push(&mut self, item: &T) {
        let bytes = postcard::to_extend(item, Vec::with_capacity(512)).expect("it is plain data");
        self.0.push(bytes[..].into());
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn get(&self, place: usize) -> T {
        unpack(&self.0[place])
    }

    /// Frees each item as it is taken.
    pub(super) fn drain(self) -> impl Iterator<Item = T> {
        self.0.into_iter().map(|bytes| unpack(&bytes))
    }
}

fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("it was packed here, with every field")
}

/// A hit's own form leaves out an absent USI, which only a format with names can bear.
#[derive(Serialize, Deserialize)]
pub(super) struct WholeHit(#[serde(with = "HitFields")] pub Hit);

#[derive(Serialize, Deserialize)]
#[serde(remote = "Hit")]
struct HitFields {
    score: f64,
    peptide: String,
    charge: u8,
    precursor_mz: f64,
    matched_peaks: u32,
    lab: String,
    deposit: u32,
    index: u32,
    usi: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Acquisition")]
pub(super) struct AcquisitionFields {
    retention_time_s: Option<f64>,
    profile: Option<bool>,
    ion_trap: Option<bool>,
    isolation_width: Option<f64>,
    is_in_cycle: bool,
    is_dependent: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "formats::Format")]
pub(super) enum FormatVariants {
    Mgf,
    MzMl,
    MzXml,
    Msp,
    Sptxt,
    MzSpecLib,
    Blib,
    Dlib,
    Transitions,
    Parquet,
}
