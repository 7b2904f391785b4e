//! The PIN file of `spectramesh identify`, deposited again.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};

use formats::{Identifications, LibraryItem};
use generator::{LabProfile, QueryMix, World};
use testbed::oracle::Deposit;

use crate::fixture::{Federation, request, spectrum};
use crate::identify::{rows, spectramesh};

const QUERIES: u64 = 100;

/// The files share their titles and scan numbers, and two of them their name.
#[tokio::test]
async fn the_pin_of_several_runs_gives_each_run_its_own_matches() {
    let federation = Federation::of_labs(1).await;
    let work = tempfile::tempdir().unwrap();
    let (mesh, work) = (federation.mesh.folder.path(), work.path());
    let world = World::new(7);
    let source = world.lab(0, LabProfile::default()).into();
    let library = Deposit::Generated { source, deposit: 1, spectra: 20_000 };
    federation.deposit(0, library.to_mgf()).await;
    federation.search_through(&request(spectrum(500.0, &[200.0])), &[1]).await;

    let queries =
        world.queries(QueryMix { unheld_share: 0.2, hot_share: 0.6, ..Default::default() });
    let files = ["a/run.mgf", "b/run.mgf", "b/plain.mgf"];
    for (file, first) in files.into_iter().zip((0..).step_by(QUERIES as usize)) {
        let mut run = Vec::new();
        for place in 0..QUERIES {
            let scan = 1000 + 3 * place;
            let title =
                if file == files[2] { "one title".into() } else { format!("ms scan={scan}") };
            formats::mgf::write_query(&mut run, &title, &queries.spectrum(first + place)).unwrap();
        }
        fs::create_dir_all(work.join(file).parent().unwrap()).unwrap();
        fs::write(work.join(file), run).unwrap();
    }
    let line = format!(
        "identify {} -o out --fdr 0.05 --require-complete --deadline-ms 30000",
        files.join(" ")
    );
    assert!(spectramesh(mesh, work, &line).await.status.success());

    let pin = rows(&work.join("out/psms.pin"));
    assert_eq!(BTreeSet::from_iter(pin.iter().map(|row| &row["SpecId"])).len(), pin.len());
    for row in pin.iter().filter(|row| row["FileName"].ends_with("run.mgf")) {
        assert!(row["SpecId"].ends_with(&format!("ms%20scan={}", row["ScanNr"])), "{row:?}");
    }

    let psms = rows(&work.join("out/psms.tsv"));
    let table = File::open(work.join("out/psms.pin")).unwrap();
    let table = Identifications::read(table, "psms.pin", Some(0.05)).unwrap();
    for file in files {
        let passes =
            |psm: &&HashMap<String, String>| psm["file"] == file && psm["identified"] == "true";
        let describe =
            |psm: &HashMap<String, String>| format!("{} {}", psm["query_mz"], psm["peptide"]);
        let expected = Vec::from_iter(psms.iter().filter(passes).map(describe));
        let run = File::open(work.join(file)).unwrap();
        let queries = formats::read_queries(File::open(work.join(file)).unwrap(), file).unwrap();
        let measured = Vec::from_iter(queries.map(|query| query.unwrap().spectrum.precursor_mz));
        let items = table.clone().annotate(run, file).unwrap();
        let found = Vec::from_iter(items.filter_map(|item| match item.unwrap() {
            LibraryItem::Entry(entry) => {
                Some(format!("{} {}", measured[entry.index as usize], entry.peptide))
            }
            _ => None,
        }));
        assert!(found.len() >= 20 && found == expected, "{file}: {found:?} {expected:?}");

        let line =
            format!("deposit {file} --identifications out/psms.pin --max-q 0.05 --lab lab-0000");
        let output = spectramesh(mesh, work, &line).await;
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(text.contains(&format!("with {} spectra", found.len())), "{text}");
    }
}
