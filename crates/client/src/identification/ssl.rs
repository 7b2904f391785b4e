//! The identified matches as a spectrum sequence list, from which Skyline builds a library.

use std::io::{self, Write};

use formats::Composition;

use super::{Identification, Psm};
use crate::text::{inert, printable};

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    write!(out, "{}", super::outputs::SSL.beginning)?;
    let files = run
        .settings
        .files
        .iter()
        .map(|it| run.settings.location_of(it))
        .collect::<io::Result<Vec<_>>>()?;
    for Psm { spectrum, target, .. } in
        run.identified().filter(|it| !it.spectrum.scan.native_id.is_empty())
    {
        let Some(sequence) = with_masses(&target.peptide) else { continue };
        let (scan, q_value) = (&spectrum.scan, spectrum.q_values.q_value);
        let file = printable(&files[scan.file].to_string_lossy()).into_owned();
        let scan = inert(&name_of(&scan.native_id, scan.position)).into_owned();
        writeln!(out, "{file}\t{scan}\t{}\t{sequence}\tGENERIC Q-VALUE\t{q_value}", target.charge)?;
    }
    Ok(())
}

/// BiblioSpec takes `index=N` for a place in the file, whatever the ids are. It makes a number into
/// an id, which finds the spectrum only if the id has nothing else to tell.
fn name_of(native_id: &str, position: u64) -> String {
    match native_id.trim_start_matches("controllerType=0 controllerNumber=1 ").split_once('=') {
        Some(("index", _)) => format!("index={position}"),
        Some(("scan", number)) if number.parse::<u64>().is_ok() => number.to_owned(),
        _ => printable(native_id).into(),
    }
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

#[cfg(test)]
mod tests {
    #[test]
    fn a_spectrum_is_named_as_bibliospec_finds_it() {
        for (id, wanted) in [
            ("index=9", "index=4"),
            ("controllerType=0 controllerNumber=1 scan=7", "7"),
            ("function=2 process=0 scan=7", "function=2 process=0 scan=7"),
        ] {
            assert_eq!(super::name_of(id, 4), wanted);
        }
    }
}
