//! `bench mesh` counts and checks. How fast the mesh is does not matter here.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use serde_json::Value;
use testbed::mesh::{MeshOptions, PortReservation};
use tokio::process::Command;

use crate::launcher::{signal, spectramesh, up};

const LOAD: &str = "--batches-per-s 5 --mean-batch 10 --seconds 8 --warm-up 1 --check 50";

async fn figures(command: &mut Command) -> (bool, Value) {
    let output = command.arg("--json").output().await.unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    let figures = serde_json::from_str(text.lines().last().unwrap_or_default());
    (output.status.success(), figures.unwrap_or_else(|_| panic!("{output:?}")))
}

/// Keeps other tests' meshes off the ports of `machines` that all are this one.
fn reserve_ports(machines: usize, options: MeshOptions) -> PortReservation {
    let hosts = vec!["127.0.0.1".to_owned(); machines];
    PortReservation::for_mesh(&MeshOptions { hosts, ..options }).unwrap()
}

#[tokio::test]
async fn a_run_on_the_global_wan_has_no_wrong_answer() {
    let bench = format!("bench mesh --labs 3 --spectra-per-lab 5000 --researchers 20 {LOAD}");
    let (success, figures) = figures(&mut spectramesh(&bench)).await;
    assert!(success, "{figures}");
    assert_eq!((&figures["offered_batches"], &figures["checked"]), (&40.into(), &50.into()));
    for name in ["p50_ms", "p99_ms", "messages_per_s", "wan_bytes_per_s", "candidates_per_query"] {
        assert!(figures[name].as_f64().unwrap() > 0.0, "{name} in {figures}");
    }
    let mean_ms = |phase: &str| figures["time_spent"]["phases"][phase]["mean_ms"].as_f64().unwrap();
    assert!(mean_ms("leaf.all_labs") > 0.0, "{figures}");
    assert!(mean_ms("gateway.half_of_labs") <= mean_ms("gateway.all_labs"), "{figures}");
}

#[tokio::test]
async fn a_run_whose_kill_never_happened_does_not_pass() {
    let bench = "bench mesh --labs 1 --spectra-per-lab 1000 --wan lan --batches-per-s 2 --mean-batch 2 \
                 --seconds 2 --warm-up 1 --no-stalls --no-deposits --kill-at 999";
    let (_, figures) = figures(&mut spectramesh(bench)).await;
    assert_eq!(figures["passed"], false, "{figures}");
}

#[tokio::test]
async fn a_lab_whose_link_carries_next_to_nothing_is_missed_and_counted_apart() {
    let bench = format!(
        "bench mesh --labs 3 --lab-sizes 2x20000,30000 --researchers 20 --wan lan {LOAD} \
         --no-stalls --no-deposits --slow-labs 1 --slow-link 0.05"
    );
    let (success, figures) = figures(&mut spectramesh(&bench)).await;
    assert!(success && figures["spectra"] == 70_000, "{figures}");
    let share = |path: &str| figures.pointer(&format!("{path}/coverage_share")).unwrap().as_f64();
    let [all, slow, others] =
        ["", "/slow_labs/slow", "/slow_labs/others"].map(|p| share(p).unwrap());
    assert!(slow < 0.7 && (3.0 * all - slow - 2.0 * others).abs() < 1e-9, "{figures}");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_load_on_its_own_core_repeats_its_batches_and_slows_a_leaf() {
    let bench = format!(
        "bench mesh --labs 3 --spectra-per-lab 5000 --researchers 20 --wan lan {LOAD} \
         --load-cores 1 --distinct-batches 20 --slow-node leaf-0-0 --slow-cpu 0.5"
    );
    let (success, figures) = figures(&mut spectramesh(&bench)).await;
    assert!(success && figures["offered_batches"] == 40, "{figures}");
    assert_eq!(figures["cores"], testbed::mesh::Cores::ours().count() - 1);
    assert!(figures["slow_node"]["cores_needed"].as_f64().unwrap() > 0.0, "{figures}");
}

#[tokio::test]
async fn a_mesh_that_holds_other_spectra_than_it_should_is_found_wrong() {
    let dir = tempfile::tempdir().unwrap();
    let (_launcher, _) = up(dir.path(), "--labs 2 --spectra-per-lab 10000").await;
    let launch = dir.path().join("options.json");
    let fewer = fs::read_to_string(&launch).unwrap().replace("10000", "2000");
    fs::write(launch, fewer).unwrap();

    let bench = format!("bench mesh {LOAD} --no-stalls --no-deposits --mesh");
    let (success, figures) = figures(spectramesh(&bench).arg(dir.path())).await;
    assert!(!success && figures["wrong"].as_u64().unwrap() > 0, "{figures}");
}

#[tokio::test]
async fn the_shares_of_two_machines_make_one_report() {
    let dir = tempfile::tempdir().unwrap();
    let authority = dir.path().join("authority");
    net::Authority::generate().unwrap().save(&authority).unwrap();
    let ports =
        reserve_ports(2, MeshOptions { labs: 4, gateways_per_region: 4, ..Default::default() });
    let base_port = ports.base;
    let homes = [0, 1].map(|machine| (machine, dir.path().join(format!("machine-{machine}"))));
    let launchers = futures::future::join_all(homes.iter().map(|(machine, home)| async move {
        let flags = format!(
            "--labs 4 --spectra-per-lab 5000 --gateways-per-region 4 --hosts 127.0.0.1,127.0.0.1 \
             --machine {machine} --base-port {base_port} --authority {}",
            home.with_file_name("authority").display()
        );
        up(home, &flags).await.0
    }))
    .await;

    let shares = homes.each_ref().map(|(_, home)| home.join("share.json"));
    // A busy machine needs longer to prepare, and says so before it sends anything.
    for notice_s in [10, 40, 160] {
        let start = UNIX_EPOCH.elapsed().unwrap().as_secs() + notice_s;
        let bench = format!("bench mesh {LOAD} --start-at {start} --mesh");
        let runs = homes.iter().zip(&shares).map(async |((_, home), share)| {
            let run =
                spectramesh(&bench).arg(home).arg("--share").arg(share).output().await.unwrap();
            let is_too_soon =
                String::from_utf8_lossy(&run.stderr).contains("--start-at is too soon");
            assert!(run.status.success() || (is_too_soon && notice_s < 160), "{run:?}");
            run.status.success()
        });
        if futures::future::join_all(runs).await == [true, true] {
            break;
        }
    }
    let (success, figures) = figures(spectramesh("bench merge").args(&shares)).await;
    assert!(success, "{figures}");
    assert_eq!((&figures["offered_batches"], &figures["spectra"]), (&40.into(), &20_000.into()));
    assert!(!spectramesh("bench merge").arg(&shares[0]).output().await.unwrap().status.success());

    for mut launcher in launchers {
        signal(launcher.id().unwrap(), "TERM").await;
        launcher.wait().await.unwrap();
    }
}

#[tokio::test]
async fn a_machine_prints_its_time_and_nothing_else() {
    let run = spectramesh("bench machine --spectra 2000").output().await.unwrap();
    let time: f64 = String::from_utf8_lossy(&run.stdout).trim().parse().unwrap();
    assert!(run.status.success() && time > 0.0, "{run:?}");
}

/// The second of five machines has labs, but no gateway and no directory replica.
#[tokio::test]
async fn a_machine_that_never_starts_counts_as_missing_and_holds_nobody_up() {
    let dir = tempfile::tempdir().unwrap();
    net::Authority::generate().unwrap().save(&dir.path().join("authority")).unwrap();
    let ports =
        reserve_ports(5, MeshOptions { labs: 10, wan: "lan".to_owned(), ..Default::default() });
    let base_port = ports.base;
    // In the year 2286, so the steps start only because the machines agree that the labs are ready.
    let start_by = 10_000_000_000_u64;
    let machines = [0, 2, 3, 4].map(async |machine| {
        let scale = format!(
            "bench scale --machine {machine} --machines 5 --host-pattern 127.0.0.1 --wan lan \
             --base-port {base_port} --authority authority --dir mesh-{machine} \
             --second-dir more-{machine} --results results/{machine} --start-by {start_by} \
             --ready-share 0.7 --stragglers-s 0 --labs 10 --lab-sizes 10x3000 --researchers 20 \
             --steps 10:10:2,10:best:4:kill --warm-up 1 --no-stalls --check 40"
        );
        let run = spectramesh(&scale).current_dir(dir.path()).output().await.unwrap();
        assert!(run.status.success(), "{run:?}");
    });
    let all_done =
        tokio::time::timeout(Duration::from_secs(300), futures::future::join_all(machines));
    all_done.await.expect("the machines agreed on no start");

    let (success, figures) = figures(spectramesh("bench report results").current_dir(&dir)).await;
    assert!(success && figures["checked"].as_u64().unwrap() > 0, "{figures}");
    for (step, offered) in figures["steps"].as_array().unwrap().iter().zip([20, 40]) {
        assert_eq!(step["offered_batches"], offered);
        assert_eq!((&step["missing_machines"][0], &step["good_share"]), (&1.into(), &0.0.into()));
        assert!((0.01..0.91).contains(&step["coverage_share"].as_f64().unwrap()), "{step}");
    }
    assert!(figures["steps"][1]["killed"].as_array().unwrap().len() >= 3);
}

/// Two regions of two machines, on which leaves and researchers are apart from those they serve.
async fn four_machines_apart(flags: &str) -> Value {
    let dir = tempfile::tempdir().unwrap();
    net::Authority::generate().unwrap().save(&dir.path().join("authority")).unwrap();
    let wan = dir.path().join("wan.toml");
    fs::write(&wan, "between_regions_ms = [[0, 20], [20, 0]]").unwrap();
    let wan = wan.display().to_string();
    let ports = reserve_ports(4, MeshOptions { wan, apart: true, ..Default::default() });
    let base_port = ports.base;
    let start_by = 10_000_000_000_u64;
    let machines = [0, 1, 2, 3].map(async |machine| {
        let scale = format!(
            "bench scale --machine {machine} --machines 4 --host-pattern 127.0.0.1 --wan wan.toml \
             --base-port {base_port} --authority authority --dir mesh-{machine} --apart \
             --results results/{machine} --start-by {start_by} --labs 4 --lab-sizes 4x3000 \
             --researchers 20 --warm-up 1 --no-stalls --check 40 {flags}"
        );
        let run = spectramesh(&scale).current_dir(dir.path()).output().await.unwrap();
        assert!(run.status.success(), "{run:?}");
    });
    let all_done =
        tokio::time::timeout(Duration::from_secs(300), futures::future::join_all(machines));
    all_done.await.expect("the machines agreed on no start");
    let (success, mut figures) =
        figures(spectramesh("bench report results").current_dir(&dir)).await;
    assert!(success && figures["checked"].as_u64().unwrap() > 0, "{figures}");
    figures["steps"][0].take()
}

#[tokio::test]
async fn on_a_real_network_nothing_is_simulated_and_killed_labs_come_back() {
    let step = four_machines_apart("--real-network --steps 10:10:24:kill --kill-labs 2").await;
    assert_eq!(step["simulator_lateness_mean_ms"], 0.0);
    let labs = step["restarted_labs"].as_array().unwrap();
    assert_eq!(labs.iter().filter(|lab| lab["back_after_ms"].is_u64()).count(), 2, "{step}");
}

#[tokio::test]
async fn the_researchers_of_a_region_that_is_cut_off_lack_the_other_labs() {
    let step = four_machines_apart("--steps 20:10:12:cut").await;
    let share = |second: usize| step["good_share_by_second"][second].as_f64().unwrap();
    assert!(share(5) < 1.0 && share(6) < 1.0, "{step}");
}
