use spectramesh_testbed::bench_lab::{Options, run};

#[test]
fn a_kept_lab_gives_the_same_right_answers_again() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options {
        dir: Some(dir.path().into()),
        queries: Some(600),
        deposit_size: 3_000,
        threads: Some(2),
        at_once: Some(2),
        ..Options::new(10_000)
    };
    let [first, again] = [(); 2].map(|()| run(&options, |_| ()).unwrap());
    assert_eq!((first.wrong, first.checked), (0, 7 * 600));
    assert!(first.median_threshold > 0.0 && first.hits_per_query_with_threshold > 0.0);
    assert!(first.hits_per_query_with_threshold < first.hits_per_query);
    assert_eq!(first.hits_per_query_with_threshold, again.hits_per_query_with_threshold);
}

#[test]
fn an_unmerged_lab_keeps_its_latest_deposits_apart() {
    let options = Options {
        queries: Some(30),
        first_wave: 0,
        deposit_size: 250,
        unmerged: true,
        ..Options::new(20_000)
    };
    let report = run(&options, |_| ()).unwrap();
    assert_eq!((report.segments, report.wrong), (vec![19_500, 500], 0));
    assert_eq!(report.growth.unwrap().deposits, 2);
    assert!(report.disk_bytes_per_spectrum > 350.0, "the log and the index both count");
}

#[test]
fn answers_stay_right_while_deposits_arrive_and_are_withdrawn() {
    let options = Options {
        queries: Some(300),
        first_wave: 2,
        deposit_size: 2_000,
        arrivals: Some(std::time::Duration::from_millis(300)),
        ..Options::new(10_000)
    };
    let report = run(&options, |_| ()).unwrap();
    assert!(report.checked >= 2 * 300 + 2 * 250);
    assert_eq!(report.wrong, 0);
}

#[test]
fn a_mosaic_has_a_labs_density_and_gives_right_answers() {
    let options = Options {
        queries: Some(400),
        frame: 400,
        first_wave: 1,
        threads: Some(2),
        ..Options::new(1_000_000)
    };
    let report = spectramesh_testbed::bench_lab::mosaic::run(&options, |_| ()).unwrap();
    assert_eq!((report.wrong, report.rows.len()), (0, 8));
    assert!(report.checked > 4000);
    // A whole lab of a million has about 110.
    assert!((90.0..135.0).contains(&report.candidates_per_query), "{report}");
    assert!(report.median_threshold > 0.1);
    assert!(report.rows.iter().all(|row| row.us_per_query.with_bars.is_some()));
}
