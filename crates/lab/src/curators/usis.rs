//! Whether a deposit gets the USIs that would leave the lab with its hits.
//!
//! A USI names its run, and one whose accession is not public yet looks like any other.

use api::Problem;
use axum::http::HeaderMap;
use search::Permission;
use spectra::{DepositEntry, is_public_usi};

use super::context::CuratorApi;

#[derive(Clone, Copy, PartialEq)]
pub enum Usis {
    AskedFor,
    /// The lab is open.
    Kept,
    Dropped,
}

impl Usis {
    pub fn of(api: &CuratorApi, headers: &HeaderMap) -> Result<Usis, Problem> {
        match headers.get(api::USIS) {
            Some(word) if word == "keep" => Ok(Usis::AskedFor),
            Some(_) => Err(Problem::bad_request("SpectraMesh-Usis takes only the word keep")),
            None if api.access.with(|it| it.policy.everyone == Permission::Trusted) => {
                Ok(Usis::Kept)
            }
            None => Ok(Usis::Dropped),
        }
    }
}

/// Says whether the entry had a public USI, and takes that out if it `drops`.
pub fn screen(entry: &mut DepositEntry, drops: bool) -> bool {
    let DepositEntry::Identified(entry) = entry else { return false };
    let is_public = entry.usi.as_ref().is_some_and(|it| is_public_usi(it.as_bytes()));
    entry.usi.take_if(|_| is_public && drops);
    is_public
}

pub fn warning(count: u64) -> String {
    format!(
        "the USIs of {count} entries were not saved, since this lab is guarded and they name their \
         runs. If that data set is public, add --keep-usi (the header SpectraMesh-Usis: keep) and \
         --replace (replace=known)"
    )
}
