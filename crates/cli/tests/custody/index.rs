//! A lab's index: damaged while the lab runs, or kept in memory alone.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use api::{QuerySpectrum, SearchAnswer, SearchRequest};
use testbed::mesh::MeshOptions;
use testbed::oracle::{Deposit, Oracle};

use crate::lab::*;

async fn lab_with(settings: &[&str], spectra_per_lab: u64) -> Lab {
    let set = settings.iter().map(|&setting| setting.to_owned()).collect();
    Lab::with(MeshOptions { set, spectra_per_lab, ..MeshOptions::default() }).await
}

async fn await_metric(curator: &Curator, name: &str, least: u64) {
    let name = format!("spectramesh_{name} ");
    eventually(async || {
        let page = curator.get("/metrics").await.map_err(|error| error.to_string())?.body;
        let page = String::from_utf8_lossy(&page);
        let value = page.lines().find_map(|line| line.strip_prefix(&name)?.parse::<u64>().ok());
        if value >= Some(least) { Ok(()) } else { Err(page.into_owned()) }
    })
    .await;
}

/// Waits until the lab has merged its deposits into one segment.
async fn only_segment(index: &Path) -> PathBuf {
    eventually(async || match &files_in(index)[..] {
        [a, b] => Ok(if a.extension().unwrap() == "segment" { a } else { b }.clone()),
        files => Err(format!("{files:?}")),
    })
    .await
}

fn places_of(text: &str, bytes: &[u8]) -> Vec<u64> {
    let windows = (0..).zip(bytes.windows(text.len()));
    windows.filter(|(_, window)| *window == text.as_bytes()).map(|(place, _)| place).collect()
}

#[tokio::test]
async fn damage_to_a_live_segments_file_changes_no_answer_and_the_scrub_repairs_it() {
    let lab = lab_with(&["lab.scrub_every_s=1"], 0).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    curator.deposit(2).await;
    lab.await_covered(&[1, 2]).await;
    let path = only_segment(&lab.data(LAB).join("index")).await;
    let sound = fs::read(&path).unwrap();
    let peptide = places_of(&entries(1)[0].peptide, &sound)[0];

    let damages: [&dyn Fn(File) -> std::io::Result<()>; 4] = [
        &|file| file.write_all_at(b"Z", peptide),
        // The peptide's length.
        &|file| file.write_all_at(&[255; 4], peptide - 4),
        &|file| file.set_len(0),
        &|_| fs::remove_dir_all(path.parent().unwrap()),
    ];
    for damage in damages {
        damage(File::options().write(true).open(&path).unwrap()).unwrap();
        eventually(async || {
            let answer = lab.search(&[1, 2]).await?;
            assert_ne!(answer.coverage.missing.get(LAB).map(String::as_str), Some("damaged"));
            (fs::read(&path).ok().as_ref() == Some(&sound)).then_some(()).ok_or("not mended".into())
        })
        .await;
    }
    await_metric(&curator, "index_files_repaired_total", 4).await;
    lab.await_covered(&[1, 2]).await;
}

/// Changes a letter of every copy of `peptide` that is in a segment in a process's memory.
#[cfg(target_os = "linux")]
fn change_in_memory(pid: u32, segment: &[u8], peptide: &str) {
    let memory = File::options().read(true).write(true).open(format!("/proc/{pid}/mem")).unwrap();
    let (mut start_of_page, mut changed) = ([0; 64], 0);
    for line in fs::read_to_string(format!("/proc/{pid}/maps")).unwrap().lines() {
        let (range, rest) = line.split_once(' ').unwrap();
        let (start, end) = range.split_once('-').unwrap();
        let [start, end] = [start, end].map(|address| u64::from_str_radix(address, 16).unwrap());
        // The allocator's heaps are far larger.
        if !rest.starts_with("rw") || end - start > 64 << 20 {
            continue;
        }
        for page in (start..end).step_by(4096) {
            if memory.read_exact_at(&mut start_of_page, page).is_ok()
                && segment.starts_with(&start_of_page)
            {
                for place in places_of(peptide, segment) {
                    memory.write_all_at(b"Z", page + place).unwrap();
                    changed += 1;
                }
            }
        }
    }
    assert!(changed > 0);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn damage_in_memory_reaches_no_hit_and_the_lab_rebuilds_its_index() {
    // A search meets the damage in the first lab, and the scrub in the second.
    for scrub_every_s in [3600, 1] {
        let lab = lab_with(&[&format!("lab.scrub_every_s={scrub_every_s}")], 0).await;
        let curator = lab.curator(LAB);
        curator.deposit(1).await;
        lab.await_covered(&[1]).await;
        let segment = fs::read(only_segment(&lab.data(LAB).join("index")).await).unwrap();
        change_in_memory(lab.mesh.node(LAB).unwrap().pid, &segment, &entries(1)[0].peptide);
        if scrub_every_s > 1 {
            lab.await_covered(&[1]).await;
        }
        await_metric(&curator, "index_rebuilds_total", 1).await;
        lab.await_covered(&[1]).await;
    }
}

#[tokio::test]
async fn a_lab_with_its_index_in_memory_fills_itself_once_and_rebuilds_it_at_each_start() {
    let mut lab = lab_with(&["lab.index_in_memory=true"], 3000).await;
    let (curator, generated) = (lab.curator(LAB), lab.mesh.plan.labs[0].collection.deposit(1));
    assert_eq!(curator.deposit(7).await, 2);
    let spectra = generated.entries().take(5).chain(entries(7).into_iter().take(5));
    let spectra = spectra.map(|entry| QuerySpectrum::new("query", entry.spectrum)).collect();
    let request = SearchRequest { spectra, ..Default::default() };
    let mut oracle = Oracle::default();
    oracle.insert(LAB, 1, generated);
    oracle.insert(LAB, 2, Deposit::Explicit(entries(7).into()));

    lab.reboot(LAB, |data| assert!(!data.join("index").exists()));
    curator.await_holding(2).await;
    let answer = eventually(async || {
        let answer: SearchAnswer = lab.ask(&request).await?;
        (answer.coverage.covered.get(LAB) == Some(&2)).then_some(answer).ok_or("uncovered".into())
    });
    let SearchAnswer { results, coverage, .. } = answer.await;
    let hits: Vec<_> = results.into_iter().map(|result| result.hits).collect();
    assert_eq!(hits, oracle.answer(&request, &coverage));

    lab.reboot(LAB, wipe);
    assert_eq!(curator.to_restore().await, [1, 2]);
}

#[tokio::test]
async fn a_node_that_fills_itself_does_not_empty_the_folder_of_one_that_runs() {
    let lab = lab_with(&["lab.index_in_memory=true"], 0).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    let order = serde_json::json!({ "options": lab.mesh.plan.options, "lab": 0, "lab_name": LAB });
    fs::write(lab.mesh.folder.node(LAB).join("prefill.json"), order.to_string()).unwrap();
    let mut second = curator.command("node --config");
    let output = second.arg(lab.mesh.folder.config(LAB)).output().await.unwrap();
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("another node is using"),
        "{output:?}"
    );
    assert!(log_file(&lab.data(LAB), &file(1)).exists());
}
