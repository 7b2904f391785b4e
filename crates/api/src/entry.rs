//! What a lab tells its curator about one entry.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct EntryRecord {
    pub lab: String,
    pub deposit: u32,
    pub index: u32,
    /// The run that the spectrum's title names, or else the deposited file without its ending.
    pub run: String,
    /// The instrument's number. Null if the file gave none, or was deposited below level 17.
    pub scan: Option<u64>,
    /// In seconds. Null in the same cases.
    pub retention_time: Option<f64>,
    /// Null for an unidentified spectrum.
    pub peptide: Option<String>,
    /// As it is saved. Hits carry it only if its collection is public.
    pub usi: Option<String>,
    pub precursor_mz: f64,
    pub charge: Option<u8>,
    /// The MGF title or the mzML id.
    pub id: Option<String>,
    /// The name that the file was deposited under.
    pub file: String,
    /// The month of the deposit, as in 2026-11.
    pub deposited: Option<String>,
}
