//! What becomes of the USIs of a file that is converted.

use anyhow::{Context, ensure};
use api::ContextFields;
use spectra::{Entry, Trace, is_public_usi};

#[derive(Clone, Default)]
pub enum Usis {
    #[default]
    AsInFile,
    Dropped,
    /// An entry that has no public one gets one in this collection, if its scan is known.
    Published {
        collection: String,
        file_name: String,
    },
}

impl Usis {
    /// In the collection that the deposit's `context` names.
    pub fn published(context: &ContextFields, file_name: &str) -> anyhow::Result<Usis> {
        let collection = context.get("dataset").filter(|it| !it.is_empty());
        let collection = collection.context("--publish-usi needs --dataset, such as PXD000001")?;
        let collection = collection.to_ascii_uppercase();
        ensure!(
            is_public_usi(format!("mzspec:{collection}").as_bytes())
                && collection.bytes().all(|it| it.is_ascii_alphanumeric()),
            "--publish-usi needs one public accession in --dataset: PXD, RPXD, PXL, MSV or RMSV, and \
             its number"
        );
        Ok(Usis::Published { collection, file_name: file_name.to_owned() })
    }

    /// `position` is the spectrum's place in its run, where the file is one. It returns false if the
    /// entry is to have a public USI, and cannot.
    pub fn apply(&self, entry: &mut Entry, trace: &Trace, position: Option<u64>) -> bool {
        let has_one = entry.usi.as_ref().is_some_and(|usi| is_public_usi(usi.as_bytes()));
        match self {
            Usis::Dropped => entry.usi = None,
            Usis::Published { collection, file_name } if !has_one => {
                let by_scan = trace.scan.map(|scan| format!("scan:{scan}"));
                let place = by_scan.or_else(|| Some(format!("index:{}", position?)));
                let run = formats::run_name(file_name, trace.id.as_deref());
                let usi = place.map(|place| format!("mzspec:{collection}:{run}:{place}"));
                let Some(usi) = usi.filter(|it| it.len() <= Entry::MAX_USI_BYTES) else {
                    return false;
                };
                entry.usi = Some(usi);
            }
            _ => {}
        }
        true
    }
}
