//! What a column of a table can hold.

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Role {
    Title,
    TitleOrScan,
    Scan,
    /// Percolator's, such as `run_17_2_1`, or MS-GF+'s.
    Id,
    /// It may be blank for a peptide that has no modification.
    Peptide,
    PlainPeptide,
    Modifications,
    /// PeptideShaker lists them apart from the variable ones.
    FixedModifications,
    Remarks,
    /// The names of the modifications that the peptide has as masses.
    Names,
    /// What an open search has made of the precursor's shift, without a site.
    ObservedShift,
    DeltaMass,
    Charge,
    Mz,
    /// The precursor's, without its protons.
    Mass,
    CalculatedMass,
    CalculatedMh,
    CalculatedMz,
    /// MaxQuant's. Above 0, the peptide has a label that its sequence and its m/z may both lack.
    LabelState,
    QValue,
    /// PeptideProphet's.
    Probability,
    Margin,
    Evidence,
    /// The size of the precursor's error in ppm, in our own PIN.
    MassError,
    Rank,
    /// `Rejected`, or another word.
    Verdict,
    /// PeptideShaker's `Not Validated`, or any tool's no.
    Validation,
    /// Proteome Discoverer's `Low`, or another word.
    Confidence,
    /// Percolator's score, which decides between matches of one q-value.
    Rescored,
    /// That of `spectramesh identify`: `confident`, or another word.
    OurVerdict,
    /// MaxQuant's: `+` if the scan's best sequence has passed its filter.
    Identified,
    Decoy,
    /// Percolator's: 1 for a target, -1 for a decoy.
    Label,
    Proteins,
    Run,
    RunNumber,
    /// R's, which the header does not name.
    RowNames,
}
