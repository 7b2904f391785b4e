//! What chance gives in a large file is not confident, whatever is searched beside it.

use api::{QValues, Winner};
use spectramesh_identify::{pooled_q_values, q_values};

fn winners(decoy: bool, margins: impl IntoIterator<Item = f64>) -> Vec<Winner> {
    margins
        .into_iter()
        .enumerate()
        .map(|(at, margin)| Winner { peptide: format!("{at} {margin}"), margin, decoy })
        .collect()
}

/// The winners of spectra that no lab holds. Four targets pass 0.3, and so do two decoys.
fn blank() -> Vec<Winner> {
    let tail =
        |count: u32| (1..=count).map(move |at| 0.05 * (f64::from(count) / f64::from(at)).ln());
    [winners(false, tail(2000)), winners(true, tail(1000))].concat()
}

fn confident_and_identified(values: &[QValues]) -> [usize; 2] {
    [
        values.iter().filter(|it| it.confident).count(),
        values.iter().filter(|it| it.identified).count(),
    ]
}

#[test]
fn a_rich_run_lends_nothing_to_a_blank_and_keeps_its_own() {
    let rich = winners(false, (0..3000).map(|at| 0.3 + f64::from(at) / 5000.0));
    let values = pooled_q_values(&[rich, blank()], 0.01);
    assert_eq!(confident_and_identified(&values[..3000]), [3000, 3000]);
    assert_eq!(confident_and_identified(&values[3000..]), [0, 0]);
}

#[test]
fn a_swab_keeps_the_matches_that_stand_out_from_chance() {
    let values = q_values(&[winners(false, [0.6; 25]), blank()].concat(), 0.05);
    assert_eq!(confident_and_identified(&values[..25]), [25, 25]);
    assert_eq!(confident_and_identified(&values[25..]), [0, 0]);
}

#[test]
fn a_spectrum_by_itself_needs_only_the_usual_margin() {
    let is_confident = |margin| q_values(&winners(false, [margin]), 0.01)[0].confident;
    assert_eq!([0.299, 0.3].map(is_confident), [false, true]);
}

#[test]
fn a_copy_of_a_run_changes_nothing() {
    let small = winners(false, (0..70).map(|at| 0.4 + f64::from(at) / 500.0));
    for run in [small.clone(), [&small[..25], &blank()].concat()] {
        let twice = q_values(&run, 0.01).repeat(2);
        assert_eq!(confident_and_identified(&twice)[1], 0);
        for values in
            [q_values(&[&run[..], &run].concat(), 0.01), pooled_q_values(&[&run, &run], 0.01)]
        {
            let mut believed =
                values.iter().zip(&twice).filter(|it| it.0.confident || it.1.confident);
            assert!(believed.all(|(found, wanted)| found == wanted));
        }
    }
}
