//! What clients and nodes say to each other over HTTP, and the `mesh.json` that tells a client
//! where to say it. `docs/reference/api.md` describes the same in prose.

mod answer;
mod body;
mod budget;
mod contexts;
mod deposit;
mod digest;
mod entry;
mod filter_marks;
mod identification;
mod lookup;
mod mesh_file;
mod openapi;
mod peak_lists;
mod peaks;
mod policy;
mod problem;
mod question;
mod refusal;
mod renumbering;
mod request;
mod retired;
mod search_log;
mod sighting_row;
mod sightings;

pub use answer::{
    CUT_OFF, Coverage, DeclineCause, Declined, Hit, OmittedList, SearchAnswer, SpectrumResult,
    Status,
};
pub use body::{check_texts, parse_search, parse_sightings};
pub use budget::Budgets;
pub use contexts::{ContextFields, DepositContexts, add_contexts, parse_filter};
pub use deposit::{
    AcceptedLoss, AdoptedFiles, CONTEXT_VERSION, CONVERTED_FROM, ContextRecord, Departure,
    DepositList, DepositReceipt, DepositRecord, FileWithdrawal, FilesToAdopt, MAX_MARKS,
    NOT_INHERITED, PresentContext, Removals, SEEN, SetAsideFile, SettledDeposit, StoppedMachines,
    UNTRACED, UPLOAD, USIS, Withdrawal,
};
pub use digest::{Digest, DigestRequest, DigestedPeptide, DigestedProtein};
pub use entry::EntryRecord;
pub use filter_marks::{FilterMark, FilterMarks};
pub use identification::{
    Assessment, DEFAULT_FDR, IdentifyAnswer, MAX_IDENTIFY_SPECTRA, PeptideMatch, QValues,
    QValuesAnswer, QValuesRequest, Verdict, Winner,
};
pub use lookup::{
    LabCount, LookupAnswer, LookupRequest, MAX_LOOKUP_SEQUENCES, SequenceResult, SequencesAnswer,
    SequencesRequest,
};
pub use mesh_file::{MeshFile, MeshFileError, MeshLab, MeshNode, MeshResearcher, NodeRole};
pub use openapi::openapi;
pub use peaks::{HitPeaks, PeaksRequest};
pub use policy::{BlockSpread, LabPolicy, Permission, PolicyChange, PolicyVersion, Sightings};
pub use problem::Problem;
pub use question::{Answer, DepositName, Question, Replace};
pub use refusal::Refusal;
pub use renumbering::{Renumbered, RenumberedRequest};
pub use request::{
    DEADLINE_MS, Distinct, MAX_BATCH_SPECTRA, MAX_DEADLINE_MS, MAX_ID_BYTES, MAX_SEARCH_BODY_BYTES,
    MAX_SPECTRUM_PEAKS, NAMED_ONLY, QuerySpectrum, SearchRequest,
};
pub use retired::{MAX_LISTED_RETIREMENTS, RetiredList, RetiredRequest};
pub use search_log::{DeclineCounts, OptionsUsed, SearchLog, SearchLogRow, SeenNames};
pub use sighting_row::{BestMatch, Sighting};
pub use sightings::{SightingsAnswer, SightingsResult};
