//! The identified matches as a spectrum sequence list, from which Skyline builds a library.

use std::io::{self, Write};

use formats::Composition;

use super::{Identification, Psm};
use crate::text::printable;

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    writeln!(out, "file\tscan\tcharge\tsequence\tscore-type\tscore")?;
    let files =
        run.settings.files.iter().map(std::path::absolute).collect::<io::Result<Vec<_>>>()?;
    for Psm { spectrum, target, .. } in run.identified() {
        let Some(sequence) = with_masses(&target.peptide) else { continue };
        let (scan, q_value) = (&spectrum.scan, spectrum.q_values.q_value);
        let file = printable(&files[scan.file].to_string_lossy()).into_owned();
        // A scan that only a title gives may be none to Skyline.
        let number = scan.number.filter(|_| scan.native_id.contains("scan="));
        let scan = number.map_or_else(|| printable(&scan.native_id).into(), |it| it.to_string());
        writeln!(out, "{file}\t{scan}\t{}\t{sequence}\tGENERIC Q-VALUE\t{q_value}", target.charge)?;
    }
    Ok(())
}

/// Such as `M[+58.005480]EK`, in which the first residue has the terminus's mass too. `None` if
/// a modification has no known mass or site.
fn with_masses(peptide: &str) -> Option<String> {
    let Composition { sequence, modifications } = Composition::of(peptide).ok()?;
    let mut added = vec![None; sequence.len()];
    for modification in modifications {
        *added[modification.position?.clamp(1, sequence.len()) - 1].get_or_insert(0.0) +=
            modification.mass?;
    }
    let spell = |(letter, added): (char, Option<f64>)| {
        added.map_or(letter.into(), |mass| format!("{letter}[{mass:+.6}]"))
    };
    Some(sequence.chars().zip(added).map(spell).collect())
}
