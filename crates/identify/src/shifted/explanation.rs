//! The changes of one residue that have a given mass, and how unlikely each is.

use std::sync::LazyLock;

use formats::Composition;

/// Each with its residues. `n` is the N-terminus, and `nQ` a glutamine there.
const MODIFICATIONS: [(&str, &str); 18] = [
    ("Oxidation", "M W P"),
    ("Deamidated", "N Q R"),
    ("Phospho", "S T Y"),
    ("Acetyl", "K n"),
    ("Carbamyl", "K n"),
    ("Carbamidomethyl", "C K H M n"),
    ("Methyl", "K R D E H"),
    ("Dimethyl", "K R"),
    ("Trimethyl", "K"),
    ("Formyl", "K S T n"),
    ("GG", "K"),
    ("Dioxidation", "M W"),
    ("Dethiomethyl", "M"),
    ("Dehydrated", "S T D"),
    ("Ammonia-loss", "N nC"),
    ("Gln->pyro-Glu", "nQ"),
    ("Glu->pyro-Glu", "nE"),
    ("Cation:Na", "D E"),
];
/// I has the mass of L.
const LETTERS: &str = "GASPVTCLNDQKEMHFRYW";
/// The residue of each codon, whose bases count as the digits T, C, A and G.
const GENETIC_CODE: &[u8; 64] = b"FFLLSSSSYY**CC*WLLLLPPPPHHQQRRRRIIIMTTTTNNKKSSRRVVVVAAAADDEEGGGG";

/// The evidence that each kind of change costs.
const MODIFICATION: f64 = 2.0;
const ONE_BASE: f64 = 3.0;
const SEVERAL_BASES: f64 = 4.0;
const RAGGED_END: f64 = 3.0;
/// At the edge of the tolerance. It parts K to R from a dimethyl, which is 0.025 Da heavier.
const MASS_ERROR: f64 = 2.0;
pub(super) const UNEXPLAINED: f64 = 6.0;

#[derive(Clone, Copy, Debug)]
pub(super) struct Residue {
    pub letter: u8,
    /// With its modifications, and a terminus's.
    pub mass: f64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Change {
    pub mass: f64,
    pub cost: f64,
    kind: Kind,
}

#[derive(Clone, Copy, Debug)]
enum Kind {
    Gains(&'static str),
    Unmodified,
    Becomes(u8),
    IsLost,
    GetsNeighbour(u8),
}

/// For each capital, its mass without and with the usual alkylation. `None` if it is ambiguous.
static MASSES: LazyLock<[Option<[f64; 2]>; 26]> = LazyLock::new(|| {
    std::array::from_fn(|at| {
        let letter = char::from(b'A' + at as u8);
        (LETTERS.contains(letter) || letter == 'I').then(|| {
            let plain =
                Composition::of(&format!("{letter}G")).expect("a peptide").residue_masses()[0];
            let plain = plain.expect("a residue");
            [plain, plain + if letter == 'C' { mass_of("Carbamidomethyl") } else { 0.0 }]
        })
    })
});

static MODIFICATION_MASSES: LazyLock<[f64; MODIFICATIONS.len()]> =
    LazyLock::new(|| MODIFICATIONS.map(|(name, _)| mass_of(name)));

pub(super) fn mass_of(modification: &str) -> f64 {
    let parts = Composition::of(&format!("GX[{modification}]G")).expect("it is ProForma");
    parts.modifications[0].mass.expect("it is Unimod's name")
}

impl Residue {
    /// As it is in a usual digest: a cysteine is alkylated.
    pub fn usual(letter: u8) -> Option<Residue> {
        Some(Residue { letter, mass: masses_of(letter)?[1] })
    }

    /// `None` if a mass or a site is unknown.
    pub fn all_of(peptide: &Composition) -> Option<Vec<Residue>> {
        peptide.modifications.iter().try_for_each(|it| it.position.map(drop))?;
        let masses = peptide.sequence.bytes().zip(peptide.residue_masses());
        masses.map(|(letter, mass)| Some(Residue { letter, mass: mass? })).collect()
    }
}

fn masses_of(letter: u8) -> Option<[f64; 2]> {
    *MASSES.get(usize::from(letter.wrapping_sub(b'A')))?
}

/// The changes at `site` that are within `tolerance` of `shift`.
pub(super) fn explanations(
    peptide: &[Residue],
    site: usize,
    shift: f64,
    tolerance: f64,
) -> impl Iterator<Item = Change> + use<> {
    let Residue { letter, mass } = peptide[site];
    let fits = move |mass: f64| (mass - shift).abs() <= tolerance;
    let is_at_end = site == 0 || site + 1 == peptide.len();
    let suits = |it: &str| match it.as_bytes() {
        [b'n', wanted @ ..] => site == 0 && wanted.iter().all(|&it| it == letter),
        wanted => wanted == [letter],
    };
    let mut found = Vec::new();
    for (&(name, sites), &mass) in MODIFICATIONS.iter().zip(&*MODIFICATION_MASSES) {
        if fits(mass) && sites.split(' ').any(suits) {
            found.push(Change { mass, cost: MODIFICATION, kind: Kind::Gains(name) });
        }
    }
    if let Some(mass) = masses_of(letter).map(|[plain, _]| plain - mass).filter(|&it| fits(it)) {
        found.push(Change { mass, cost: MODIFICATION, kind: Kind::Unmodified });
    }
    if is_at_end && fits(-mass) {
        found.push(Change { mass: -mass, cost: RAGGED_END, kind: Kind::IsLost });
    }
    for new in LETTERS.bytes().filter_map(Residue::usual) {
        if fits(new.mass - mass) && new.letter != letter {
            let cost =
                if are_one_base_apart(letter, new.letter) { ONE_BASE } else { SEVERAL_BASES };
            found.push(Change { mass: new.mass - mass, cost, kind: Kind::Becomes(new.letter) });
        }
        if is_at_end && fits(new.mass) {
            let kind = Kind::GetsNeighbour(new.letter);
            found.push(Change { mass: new.mass, cost: RAGGED_END, kind });
        }
    }
    for change in &mut found {
        change.cost += MASS_ERROR * ((change.mass - shift) / tolerance).powi(2);
    }
    found.into_iter()
}

/// The least cost of a change of `shift` at each site.
pub(super) fn cost_by_site(
    peptide: &[Residue],
    shift: f64,
    tolerance: f64,
) -> impl Fn(usize) -> f64 {
    static NEW_MASSES: LazyLock<Vec<f64>> =
        LazyLock::new(|| LETTERS.bytes().filter_map(Residue::usual).map(|it| it.mass).collect());
    let fits = move |mass: f64| (mass - shift).abs() <= tolerance;
    let is_a_modification = MODIFICATION_MASSES.iter().any(|&it| fits(it));
    move |site| {
        // Most shifts are no change of most residues, which is far quicker to see than to list the changes.
        let Residue { letter, mass } = peptide[site];
        let is_at_end = site == 0 || site + 1 == peptide.len();
        let may_be_one = is_a_modification
            || masses_of(letter).is_some_and(|[plain, _]| fits(plain - mass))
            || NEW_MASSES.iter().fold(false, |any, &new| any | fits(new - mass))
            || is_at_end && (fits(-mass) || NEW_MASSES.iter().any(|&new| fits(new)));
        let changes = may_be_one.then(|| explanations(peptide, site, shift, tolerance));
        changes.into_iter().flatten().map(|it| it.cost).fold(UNEXPLAINED, f64::min)
    }
}

/// A new L may be an I.
fn are_one_base_apart(old: u8, new: u8) -> bool {
    let is_new =
        |codon: usize| GENETIC_CODE[codon] == new || (new, GENETIC_CODE[codon]) == (b'L', b'I');
    let mut codons = (0..64).filter(|&codon| GENETIC_CODE[codon] == old);
    codons.any(|codon| [0, 2, 4].iter().any(|digit| (1..4).any(|by| is_new(codon ^ (by << digit)))))
}

impl Change {
    pub fn keeps_sequence(&self) -> bool {
        matches!(self.kind, Kind::Gains(_) | Kind::Unmodified)
    }

    pub fn adds_last_residue(&self, site: usize) -> bool {
        matches!(self.kind, Kind::GetsNeighbour(_)) && site > 0
    }

    /// Such as `A5->V` or `Oxidation on M3`.
    pub fn describe(&self, peptide: &Composition, site: usize) -> String {
        let residue = format!("{}{}", &peptide.sequence[site..=site], site + 1);
        let spell =
            |letter| if letter == b'L' { "I/L".into() } else { char::from(letter).to_string() };
        match self.kind {
            Kind::Gains(name) => format!("{name} on {residue}"),
            Kind::Unmodified => format!("{residue} unmodified"),
            Kind::Becomes(letter) => format!("{residue}->{}", spell(letter)),
            Kind::IsLost => format!("without {residue}"),
            Kind::GetsNeighbour(letter) if site == 0 => {
                format!("{} before {residue}", spell(letter))
            }
            Kind::GetsNeighbour(letter) => format!("{} after {residue}", spell(letter)),
        }
    }
}
