// The shapes that the page's modules share. Only the type checker reads this file.

/**
 * @typedef {{id: string, precursor_mz: number, charge: number | null, mz: Float64Array, intensity: Float64Array}} Spectrum
 *
 * @typedef {{score: number, peptide: string, charge: number, precursor_mz: number, matched_peaks: number,
 *   lab: string, deposit: number, index: number, usi?: string}} Hit
 *
 * @typedef {{lab: string, score: number, peptide: string | null, spectra: number, deposits: number,
 *   first_deposited: string | null, best: {deposit: number, index: number}}} Sighting
 *
 * @typedef {{cause: string, detail: string, labs: string[]}} Declined
 *
 * @typedef {{covered: Record<string, number>, missing: Record<string, string>, era?: string,
 *   retired?: Record<string, number[]>, retired_omitted?: Record<string, {count: number}>,
 *   declined?: Declined[], stale_members?: boolean}} Coverage
 *
 * @typedef {{rank: number, peptide: string, charge: number, score: number, matched_ions: number, evidence: number,
 *   margin: number, calculated_mz: number, isotope_error: number, mass_error_ppm: number}} Match
 *
 * @typedef {{verdict: string, target: Match | null, unproven_order: string | null, winner: {decoy: boolean} | null}} Assessment
 *
 * @typedef {{q_value: number, confident: boolean, identified: boolean, peptide_q_value: number}} QValues
 *
 * @typedef {Record<string, string>} Context
 *
 * @typedef {Record<string, string[]>} Where
 *
 * @typedef {{status: string, coverage: Coverage, contacts?: Record<string, string>,
 *   deposits?: Record<string, Record<number, Context>>}} Covering
 *
 * @typedef {Record<string, {deposits: number, mark: string}>} Marks
 *
 * @typedef {Covering & {results: {hits: Hit[], sightings?: Sighting[]}[], assessments?: Assessment[], marks?: Marks}} Answer
 *
 * @typedef {{k: number, distinct: string, isotope_errors: number[], min_score: number, deadline_ms: number,
 *   precursor_ppm?: number, precursor_da?: number, fragment_da?: number, fragment_ppm?: number, where?: Where}} Options
 *
 * @typedef {{spectrum: Spectrum, hits: Hit[], assessment?: Assessment, qValues?: QValues, answer: Answer,
 *   options: Options, token: string}} Result
 *
 * @typedef {{lab: string, spectra: number, forms: Record<string, number>, by_context?: Record<string, number>}} LabCount
 *
 * @typedef {{sequence: string, start: number, end: number, background?: string}} Peptide
 *
 * @typedef {{accession: string, description: string, length: number, peptides: Peptide[]}} Protein
 *
 * @typedef {{name: string, file?: File, digest: string, spectra: Spectrum[], leftOut: number, misfits?: object}} Source
 */

export {};
