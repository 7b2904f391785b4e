//! A model lab, with spectra so alike that ties and shared peptides are the rule.

use rand::prelude::*;
use spectra::*;
use spectramesh_search::{
    Access, Budgets, Count, Member, Outcome, Pin, Policy, Reply, Request, Up, Work,
};

pub struct Stored {
    pub deposit: u32,
    pub index: u32,
    pub peptide: String,
    pub spectrum: Query,
}

pub struct Lab {
    pub id: LabId,
    pub name: String,
    pub deposits: u32,
    /// In order of retirement.
    pub retired: Vec<u32>,
    pub spectra: Vec<Stored>,
    pub has_summary: bool,
}

/// `band` moves the precursor, so that some labs and queries never meet.
pub fn spectrum(random: &mut StdRng, band: u32) -> Query {
    let mut peaks: Vec<(u32, u8)> = (0..random.random_range(0..5))
        .map(|_| {
            let position =
                200_000 + 7000 * random.random_range(0..8) + 15 * random.random_range(0..3);
            (position, *[60, 255].choose(random).unwrap())
        })
        .collect();
    peaks.sort_unstable();
    let key = 50_000_000 + 50_168 * band + 700 * random.random_range(0..4);
    Query { key, charge: random.random_range(2..4), peaks: peaks.into_iter().collect() }
}

pub fn options(random: &mut StdRng) -> SearchOptions {
    let precursors =
        [PrecursorTolerance::Ppm(20.0), PrecursorTolerance::Da(0.6), PrecursorTolerance::Da(50.0)];
    let fragments =
        [FragmentTolerance::Da(0.02), FragmentTolerance::Ppm(70.0), FragmentTolerance::Da(0.5)];
    SearchOptions {
        k: *[1, 2, 3, 10].choose(random).unwrap(),
        distinct: *[Distinct::Peptide, Distinct::Spectrum].choose(random).unwrap(),
        precursor: *precursors.choose(random).unwrap(),
        isotope_errors: [&[0][..], &[0, 1], &[-1, 2]].choose(random).unwrap().to_vec().into(),
        fragment: *fragments.choose(random).unwrap(),
        floor: *[1, 1, 500_000, 707_107].choose(random).unwrap(),
    }
}

pub fn access(policy: Policy) -> Access {
    Access { policy, budgets: Budgets::new(u64::MAX, 0, 0) }
}

impl Lab {
    pub fn new(random: &mut StdRng, number: u32) -> Lab {
        // Names do not sort as ids do.
        let name = format!("lab-{}-{number}", random.random_range(0..10));
        let has_summary = random.random_bool(0.8);
        let mut lab = Lab {
            id: LabId(number),
            name,
            deposits: 0,
            retired: Vec::new(),
            spectra: Vec::new(),
            has_summary,
        };
        (0..random.random_range(0..3)).for_each(|_| lab.deposit(random));
        lab
    }

    pub fn deposit(&mut self, random: &mut StdRng) {
        self.deposits += 1;
        let band = random.random_range(0..3);
        for index in 0..random.random_range(1..8) {
            let peptide = format!("PEPTIDE{}", random.random_range(0..9));
            let spectrum = spectrum(random, band);
            self.spectra.push(Stored { deposit: self.deposits, index, peptide, spectrum });
        }
    }

    pub fn retire(&mut self, random: &mut StdRng) {
        let live = (1..=self.deposits).filter(|deposit| !self.retired.contains(deposit));
        self.retired.extend(live.choose(random));
    }

    /// All that the directory has recorded.
    pub fn recorded(&self) -> Pin {
        Pin { deposits: self.deposits, retired: self.retired.len() as u32, after: 0 }
    }

    /// The lab as a gateway's view has it.
    pub fn member(&self, deposits: u32, retired: &[u32]) -> Member {
        let (name, contact, retired) = (self.name.as_str().into(), "".into(), retired.into());
        Member {
            id: self.id,
            name,
            contact,
            deposits,
            retired,
            history: Default::default(),
            is_confirmed: true,
        }
    }

    fn spectra_at(&self, pin: Pin) -> impl Iterator<Item = &Stored> {
        let retired = &self.retired[..pin.retired as usize];
        (self.spectra.iter()).filter(move |stored| {
            (pin.after + 1..=pin.deposits).contains(&stored.deposit)
                && !retired.contains(&stored.deposit)
        })
    }

    /// What a node that holds `held` tells its leaves about the deposits beyond `after`.
    pub fn publish(&self, after: u32, held: Pin) -> Up {
        let outline = self.outline(after, held).into();
        Up::Outline {
            era: Default::default(),
            after,
            through: held.deposits,
            retired: held.retired,
            outline,
        }
    }

    pub fn outline(&self, after: u32, pin: Pin) -> Outline {
        let mut outline = Outline::new(self.has_summary);
        for Stored { spectrum, .. } in self.spectra_at(pin).filter(|stored| stored.deposit > after)
        {
            outline.add(spectrum.key, spectrum.charge, || spectrum.peaks.clone());
        }
        outline
    }

    /// Every hit in the lab as it was at `pin`, in no order.
    pub fn hits(&self, query: &Query, options: &SearchOptions, pin: Pin, ordinal: u16) -> Vec<Hit> {
        let is_candidate = |stored: &&Stored| {
            let Query { key, charge, .. } = stored.spectrum;
            [0, charge].contains(&query.charge)
                && options.windows(query.key, charge).any(|window| window.contains(&key))
        };
        let hits = self.spectra_at(pin).filter(is_candidate).map(|stored| {
            let found = score::cosine(&query.peaks, &stored.spectrum.peaks, options.fragment);
            Hit {
                score: found.millionths,
                lab: ordinal,
                deposit: stored.deposit,
                index: stored.index,
                peptide: stored.peptide.as_str().into(),
                charge: stored.spectrum.charge,
                precursor_mz: f64::from(stored.spectrum.key) / 1e5,
                matched_peaks: found.matched_peaks,
                usi: None,
            }
        });
        hits.filter(|hit| hit.score >= options.floor).collect()
    }

    /// A number is no residue, so these peptides are all forms of `PEPTIDE`.
    pub fn forms(&self, pin: Pin) -> Count {
        let names = Vec::from_iter((0..10).map(|number| format!("PEPTIDE{number}")));
        let forms = names.iter().map(|name| (name.as_bytes(), self.count(name, pin)));
        Count::of_forms(forms.filter(|&(_, spectra)| spectra > 0))
    }

    pub fn count(&self, peptide: &str, pin: Pin) -> u64 {
        self.spectra_at(pin).filter(|stored| stored.peptide == peptide).count() as u64
    }

    /// Searches what a node has, as the real index does: it knows nothing of the pin's retirements,
    /// and cannot find deposits that it lacks. So only the pin check keeps the reply exact.
    pub fn answer(&self, request: &Request, held: Pin) -> Reply {
        let (target, options) = (request.targets[0], &request.params.options);
        assert_eq!(target.lab, self.id);
        let searched = Pin {
            deposits: target.pin.deposits.min(held.deposits),
            after: target.pin.after,
            ..held
        };
        let mut reply = Reply::covering(request);
        if let Work::Lookup(peptide) = &request.params.work {
            let spectra = self.count(peptide, searched);
            reply.counts.extend((spectra > 0).then_some((target.ordinal, spectra.into())));
            return reply;
        }
        if request.params.work.is_lookup() {
            let count = self.forms(searched);
            reply.counts.extend((count.spectra > 0).then_some((target.ordinal, count)));
            return reply;
        }
        for entry in request.entries.pack().iter() {
            let mut hits = self.hits(&entry.query.unpack(), options, searched, target.ordinal);
            hits.retain(|hit| hit.score >= entry.threshold);
            for (peptide, bar) in entry.bars.iter() {
                hits.retain(|hit| hit.peptide.as_bytes() != peptide || hit.score >= bar);
            }
            best(hits, options).iter().for_each(|hit| reply.hits.push(entry.number, hit.into()));
        }
        reply
    }
}

/// The ranking rule, by sorting: it shares no code with the merging under test.
pub fn best(mut hits: Vec<Hit>, options: &SearchOptions) -> Vec<Hit> {
    hits.sort_by_key(|hit| (u32::MAX - hit.score, hit.lab, hit.deposit, hit.index));
    let mut seen = std::collections::HashSet::new();
    hits.retain(|hit| options.distinct == Distinct::Spectrum || seen.insert(hit.peptide.clone()));
    hits.truncate(options.k.into());
    hits
}

/// Makes a reply into one that no honest lab could have sent.
pub fn corrupt(reply: &mut Reply, random: &mut StdRng) {
    let ordinal = reply.outcomes[0].0;
    let mut hit = Hit {
        score: score::PERFECT,
        lab: ordinal,
        deposit: 1,
        index: 999,
        peptide: "LIE".into(),
        charge: 2,
        precursor_mz: 500.0,
        matched_peaks: 1,
        usi: None,
    };
    let mut number = 0;
    match random.random_range(0..6) {
        0 => hit.score += 1,
        1 => hit.lab = ordinal ^ 1,
        2 => hit.deposit = 1000,
        3 => number = 255,
        4 => reply.outcomes.push((ordinal ^ 1, Outcome::Covered)),
        _ => reply.ceilings.push((ordinal ^ 1, vec![0])),
    }
    reply.hits.push(number, (&hit).into());
}
