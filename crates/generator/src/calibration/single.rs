//! Figures of single spectra.

use super::profile::{Profile, TOLERANCE, fragment_peaks};
use super::{Report, mean, median, percent};
use crate::fragments::{AMMONIA, CARBON_MONOXIDE, NEUTRON};
use crate::peptide::{PROTON, Peptide, RESIDUES, WATER};
use crate::scan::Scan;

pub(super) fn precursors(scans: &[Scan], report: &mut Report) {
    let share = |charge| percent(scans.iter().map(|scan| scan.peptide.charge == charge));
    let shares = (1..=5).map(share).collect();
    report.add("Charge 1 / 2 / 3 / 4 / 5+ (%)", 1, &[0.3, 69.2, 25.9, 3.7, 0.9], shares);
    let mz = scans.iter().map(|scan| scan.precursor_mz);
    report.add_quantiles("Precursor m/z", 0, [401.0, 504.0, 613.0, 740.0, 971.0], mz);
}

pub(super) fn peaks(scans: &[Scan], report: &mut Report) {
    let spectra: Vec<_> = scans.iter().map(Scan::spectrum).collect();
    let raw = spectra.iter().map(|spectrum| spectrum.mz.len() as f64);
    report.add_quantiles("Raw peaks", 0, [22.0, 63.0, 109.0, 182.0, 314.0], raw);

    let profiles: Vec<_> = spectra.iter().map(|spectrum| Profile::new(spectrum, 0.0)).collect();
    let kept = profiles.iter().map(|profile| profile.0.len() as f64);
    report.add_quantiles("Peaks after preprocessing", 0, [21.0, 50.0, 50.0, 50.0, 50.0], kept);
    let mz = profiles.iter().flat_map(|profile| &profile.0).map(|peak| peak.0);
    report.add_quantiles("Fragment m/z", 0, [120.0, 201.0, 364.0, 687.0, 1130.0], mz);

    for (name, top, real) in [
        ("Squared norm in the top peak", 1, [0.063, 0.088, 0.118, 0.163, 0.263]),
        ("Squared norm in the top 5", 5, [0.247, 0.308, 0.369, 0.446, 0.600]),
        ("Squared norm in the top 10", 10, [0.405, 0.476, 0.539, 0.617, 0.788]),
        ("Squared norm in the top 20", 20, [0.622, 0.686, 0.737, 0.799, 0.986]),
    ] {
        let share = |profile: &Profile| profile.0.iter().take(top).map(|p| p.1 * p.1).sum();
        report.add_quantiles(name, 3, real, profiles.iter().map(share));
    }
    let low = mean(profiles.iter().map(|profile| profile.share(|mz| mz < 200.0)));
    report.add("Squared norm below 200 m/z, mean", 2, &[0.27], vec![low]);
    report.add(
        "Spectra with 147.11 / 175.12 / 129.10 / 130.09 / 136.08 / 120.08 / 110.07 (%)",
        0,
        &[66.0, 64.0, 71.0, 41.0, 58.0, 52.0, 44.0],
        holding(&profiles, &[147.113, 175.119, 129.102, 130.086, 136.076, 120.081, 110.071]),
    );

    let searched: Vec<_> = spectra.iter().map(|spectrum| Profile::new(spectrum, 150.0)).collect();
    let mz = searched.iter().flat_map(|profile| &profile.0).map(|peak| peak.0);
    report.add_quantiles("From 150 m/z: fragment m/z", 0, [175.0, 262.0, 462.0, 747.0, 1154.0], mz);
    report.add(
        "From 150 m/z: spectra with 201.12 / 215.14 / 173.13 / 199.18 (%)",
        0,
        &[32.0, 19.0, 18.0, 14.0],
        holding(&searched, &[201.123, 215.139, 173.128, 199.180]),
    );
}

fn holding(profiles: &[Profile], ions: &[f64]) -> Vec<f64> {
    ions.iter().map(|&mz| percent(profiles.iter().map(|profile| profile.holds(mz)))).collect()
}

pub(super) fn backbone_ions(scans: &[Scan], report: &mut Report) {
    let shares: Vec<_> = scans.iter().map(BackboneShares::of).collect();
    let raw = shares.iter().map(|share| share.b + share.y);
    report.add_quantiles("b and y share of raw intensity", 2, [0.12, 0.21, 0.29, 0.38, 0.50], raw);
    let means = vec![mean(shares.iter().map(|s| s.b)), mean(shares.iter().map(|s| s.y))];
    report.add("Mean share of b / of y", 2, &[0.07, 0.23], means);
    let related = median(shares.iter().map(|share| share.related));
    report.add("Median share with a ions, losses and isotopes", 2, &[0.51], vec![related]);
    let norm = shares.iter().map(|share| share.of_norm);
    report.add_quantiles("b and y share of squared norm", 2, [0.15, 0.26, 0.35, 0.44, 0.56], norm);
    let kept = median(shares.iter().map(|share| share.kept));
    report.add("Median b and y peaks kept", 0, &[11.0], vec![kept]);
}

struct BackboneShares {
    b: f64,
    y: f64,
    related: f64,
    of_norm: f64,
    kept: f64,
}

impl BackboneShares {
    fn of(scan: &Scan) -> Self {
        let (peptide, spectrum) = (&scan.peptide, scan.spectrum());
        let (b, y) = (series(peptide, true, &[0.0]), series(peptide, false, &[0.0]));
        let mut related =
            series(peptide, true, &[0.0, NEUTRON, -WATER, -AMMONIA, -CARBON_MONOXIDE]);
        related.extend(series(peptide, false, &[0.0, NEUTRON, -WATER, -AMMONIA]));

        let among = |ions: &[f64], mz: f64| ions.iter().any(|ion| (ion - mz).abs() <= TOLERANCE);
        let total: f64 = fragment_peaks(&spectrum).map(|peak| peak.1).sum();
        let share = |ions: &[f64]| {
            let explained = fragment_peaks(&spectrum).filter(|peak| among(ions, peak.0));
            explained.map(|peak| peak.1).sum::<f64>() / total
        };
        let profile = Profile::new(&spectrum, 0.0);
        let is_backbone = |mz| among(&b, mz) || among(&y, mz);
        Self {
            b: share(&b),
            y: share(&y),
            related: share(&related),
            of_norm: profile.share(is_backbone),
            kept: profile.0.iter().filter(|peak| is_backbone(peak.0)).count() as f64,
        }
    }
}

/// The m/z of a peptide's b or y ions, at each charge below its own and with each mass shift.
fn series(peptide: &Peptide, b_ions: bool, shifts: &[f64]) -> Vec<f64> {
    let codes = peptide.codes_from_c_terminus();
    let mut ions = Vec::new();
    let mut y_mass = WATER;
    for &code in &codes[..codes.len() - 1] {
        y_mass += RESIDUES[usize::from(code)].mass;
        let mass = if b_ions { peptide.mass - y_mass } else { y_mass };
        for charge in 1..peptide.charge.clamp(2, 4) {
            ions.extend(shifts.iter().map(|shift| (mass + shift) / f64::from(charge) + PROTON));
        }
    }
    ions
}
