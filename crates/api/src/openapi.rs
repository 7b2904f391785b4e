//! The OpenAPI description. Its schemas are derived from the very types that the nodes use.
//!
//! The handlers live in crates that import this one, so each operation is declared on an empty
//! function here.
#![allow(dead_code)]

use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};

use crate::sightings::SightingsRequest;
use crate::{
    Departure, DepositList, DepositReceipt, Digest, DigestRequest, FileWithdrawal, HitPeaks,
    IdentifyAnswer, LabPolicy, LookupAnswer, LookupRequest, PeaksRequest, PolicyChange,
    PolicyVersion, Problem, QValuesAnswer, QValuesRequest, Renumbered, RenumberedRequest,
    RetiredList, RetiredRequest, SearchAnswer, SearchLog, SearchRequest, SeenNames,
    SequencesAnswer, SequencesRequest, Withdrawal,
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "SpectraMesh",
        description = "Search MS/MS spectra across many labs. Every answer says which labs it covers."
    ),
    paths(search, sightings, identify, q_values, lookup, lookup_sequences, digest, peaks, retired, renumbered, filter_marks, budget, deposit, list_deposits, entry, set_context, withdraw, withdraw_file, removals, upload_progress,
        upload_number, settle, adopt, accept_loss, forget_old_machines, leave, list_searches, seen_names, policy, policy_version, policy_spread, accept_lost_policy, change_policy),
    security(("token" = [])),
    tags(
        (name = "gateway", description = "Served by gateways, for a researcher's token."),
        (name = "lab", description = "Served by each lab, for its curator's token."),
    )
)]
struct Description;

pub fn openapi() -> utoipa::openapi::OpenApi {
    let mut description = Description::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("token", bearer);
    description
}

/// Search a batch of spectra.
#[utoipa::path(post, path = "/v1/search", tag = "gateway", request_body = SearchRequest, responses(
    (status = 200, description = "The exact top k over the covered labs.", body = SearchAnswer),
    (status = 400, description = "The request is wrong.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 403, description = "The token was revoked.", body = Problem, content_type = "application/problem+json"),
    (status = 413, description = "The batch must be split.", body = Problem, content_type = "application/problem+json"),
    (status = 429, description = "More than this researcher's share; see Retry-After.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "The gateway cannot answer now; see Retry-After.", body = Problem, content_type = "application/problem+json"),
))]
fn search() {}

/// Ask which labs have seen each spectrum, how often, and since when.
#[utoipa::path(post, path = "/v1/sightings", tag = "gateway", request_body = SightingsRequest, responses(
    (status = 200, description = "The exact rows of the covered labs.", body = crate::SightingsAnswer),
    (status = "4XX", description = "As for a search.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "As for a search.", body = Problem, content_type = "application/problem+json"),
))]
fn sightings() {}

/// Search at most 100 spectra together with their decoys, and say which matches are confident.
///
/// `isotope_errors` is 0, 1 and 2 by default, and `k`, `distinct` and `min_score` must have their
/// defaults. The decoys count towards a guarded lab's budget.
#[utoipa::path(post, path = "/v1/identify", tag = "gateway", request_body = SearchRequest, responses(
    (status = 200, description = "The search's answer, and a verdict on each spectrum.", body = IdentifyAnswer),
    (status = 400, description = "The request is wrong.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 413, description = "The batch must be split.", body = Problem, content_type = "application/problem+json"),
    (status = 429, description = "More than this researcher's share; see Retry-After.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "The gateway cannot answer now; see Retry-After.", body = Problem, content_type = "application/problem+json"),
))]
fn identify() {}

/// Count the q-values of a whole run, from the winners that `/v1/identify` gave. No lab is asked.
#[utoipa::path(post, path = "/v1/q-values", tag = "gateway", request_body = QValuesRequest, responses(
    (status = 200, description = "The q-values of each winner.", body = QValuesAnswer),
    (status = 400, description = "The request is wrong.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 413, description = "The body is over 32 MiB, which is about 400,000 winners.", body = Problem, content_type = "application/problem+json"),
))]
fn q_values() {}

/// Ask which labs hold a peptide, or any form of a sequence, and how many spectra of it.
///
/// At a guarded lab it costs one spectrum of the researcher's daily budget.
#[utoipa::path(get, path = "/v1/peptides", tag = "gateway", params(LookupRequest), responses(
    (status = 200, description = "The exact counts at the covered labs.", body = LookupAnswer),
    (status = 400, description = "The request is wrong.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 429, description = "More than this researcher's share; see Retry-After.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "The gateway cannot answer now; see Retry-After.", body = Problem, content_type = "application/problem+json"),
))]
fn lookup() {}

/// Ask which labs hold any form of up to 2,000 sequences, with I and L alike.
#[utoipa::path(post, path = "/v1/peptides", tag = "gateway", request_body = SequencesRequest, responses(
    (status = 200, description = "The exact counts at the covered labs.", body = SequencesAnswer),
    (status = 400, description = "The request is wrong.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 413, description = "There are too many sequences, or too many forms of them. Ask for fewer.", body = Problem, content_type = "application/problem+json"),
    (status = 429, description = "More than this researcher's share; see Retry-After.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "The gateway cannot answer now; see Retry-After.", body = Problem, content_type = "application/problem+json"),
))]
fn lookup_sequences() {}

/// Cut proteins into the sequences to look up. No lab is asked.
#[utoipa::path(post, path = "/v1/digest", tag = "gateway", request_body = DigestRequest, responses(
    (status = 200, description = "Each protein's peptides.", body = Digest),
    (status = 400, description = "The request is wrong, or the proteins are too many.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 413, description = "The body is over 32 MiB.", body = Problem, content_type = "application/problem+json"),
))]
fn digest() {}

/// Ask a lab for the peaks of a hit.
///
/// Labs show none unless they choose to. Those that do show them to trusted researchers only,
/// limit how many they show an hour, and log who asked.
#[utoipa::path(get, path = "/v1/peaks", tag = "gateway", params(PeaksRequest), responses(
    (status = 200, description = "The peaks that were scored.", body = HitPeaks),
    (status = 403, description = "The lab does not show peaks, or not to this researcher.", body = Problem, content_type = "application/problem+json"),
    (status = 404, description = "There is no such lab or spectrum.", body = Problem, content_type = "application/problem+json"),
    (status = 429, description = "The lab's hourly limit is reached; see Retry-After.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "The lab cannot be reached; see Retry-After.", body = Problem, content_type = "application/problem+json"),
))]
fn peaks() {}

/// Get a lab's list of retired deposits, which an answer has omitted. No lab is asked.
#[utoipa::path(get, path = "/v1/retired", tag = "gateway", params(RetiredRequest), responses(
    (status = 200, description = "The list as it was for that answer.", body = RetiredList),
    (status = 400, description = "The request is wrong.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 404, description = "This gateway knows no such lab or version.", body = Problem, content_type = "application/problem+json"),
))]
fn retired() {}

/// Ask whether the counts of an earlier era still mean the same deposits. No lab is asked.
#[utoipa::path(post, path = "/v1/renumbered", tag = "gateway", request_body = RenumberedRequest, responses(
    (status = 200, description = "The labs for which that is not sure.", body = Renumbered),
    (status = 400, description = "The request is wrong.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "The gateway has not heard yet; see Retry-After.", body = Problem, content_type = "application/problem+json"),
))]
fn renumbered() {}

/// Ask each lab for a mark of the deposits that a search's filter keeps. The request has no spectra.
#[utoipa::path(post, path = "/v1/filter-marks", tag = "gateway", request_body = SearchRequest, responses(
    (status = 200, description = "The marks of the labs that answered.", body = crate::FilterMarks),
    (status = 400, description = "The request is wrong.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "Refused for now; see Retry-After.", body = Problem, content_type = "application/problem+json"),
))]
fn filter_marks() {}

/// Ask each lab what is left of your daily budget there. That costs none of it.
#[utoipa::path(get, path = "/v1/budget", tag = "gateway", responses(
    (status = 200, description = "What the labs said within a second.", body = crate::Budgets),
    (status = 400, description = "The mesh is below level 17.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "Refused for now; see Retry-After.", body = Problem, content_type = "application/problem+json"),
))]
fn budget() {}

/// Deposit a spectral library.
///
/// All or nothing. The same bytes get the same number and add nothing, so it is safe to retry.
#[utoipa::path(post, path = "/v1/deposits", tag = "lab",
    params(
        ("name" = String, Query, description = "The file's name."),
        ("skip_invalid" = Option<bool>, Query, description = "Leave faulty entries out instead of refusing the file."),
        ("closed" = Option<bool>, Query, description = "No program has this blib, dlib or elib open, and no -wal file lies beside it. A database in WAL mode gets 428 without it."),
        ("unidentified" = Option<String>, Query, description = "With `keep`, each spectrum that has no accepted match is saved too, for sightings alone. The file may then be mzML or mzXML."),
        ("replace" = Option<String>, Query, description = "If the file is now read otherwise, withdraw its deposit and make a new one. `known`, or that deposit's number."),
        ("sources" = Option<String>, Query, description = "For a file that was converted from others: 64 hexadecimal digits that name those. The lab knows the deposit by them."),
        ("revision" = Option<u16>, Query, description = "With sources: the revision of the readers that converted them."),
        ("marks" = Option<u32>, Query, description = "The body begins with so many hashes of 8 bytes, which `spectramesh deposit` makes of all the spectra in the sources. They are no part of the file."),
        ("only_new" = Option<bool>, Query, description = "Ask a question instead of saving a file that has the spectra of a live deposit, or may be a copy of any."),
        ("new" = Option<bool>, Query, description = "The files are none of the deposits that a question calls possible."),
        ("waive" = Option<bool>, Query, description = "As new, and no later upload is asked about those deposits."),
        ("beside" = Option<String>, Query, description = "The numbers of live deposits that stay although they have the same spectra, with commas between them."),
        ("revive" = Option<String>, Query, description = "The numbers of withdrawn deposits whose spectra may be published again, with commas between them."),
        ("digest" = Option<String>, Query, description = "With a number in replace: at least 12 digits of that deposit's digest. The lab then needs no shared spectrum, as for a lost deposit."),
        ("SpectraMesh-Seen" = Option<String>, Header, description = "TAG/DEPOSITS/KEPT from /v1/removals, the same on every retry. With it, the upload undoes no later change. Without it, replace and revive reach only a deposit that they name, in its first state."),
        ("SpectraMesh-Context-Version" = Option<String>, Header, description = "With replace: the old deposit's `context_version` in the list. It is needed to change a context that was corrected."),
        ("SpectraMesh-Upload" = Option<String>, Header, description = "A random name, by which /v1/uploads tells how much of this upload has come."),
        ("SpectraMesh-Converted-From" = Option<String>, Header, description = "With sources: the BLAKE3 hash of the run's or library's own file, in hexadecimal. The lab records it from level 16 on. Once a deposit of that file is withdrawn, another reading of it needs replace with that number."),
        ("SpectraMesh-Usis" = Option<String>, Header, description = "With keep, a guarded lab saves the file's public USIs, so that its hits show the runs' names. An open lab saves them anyway."),
        ("SpectraMesh-Untraced" = Option<String>, Header, description = "With sources: the BLAKE3 hash of the file without its SPECTRAMESH_TRACE lines, in hexadecimal. It stands for the file's own."),
        ("SpectraMesh-Not-Inherited" = Option<String>, Header, description = "With replace: a value of the old context that the replacement does not inherit, as in origin=synthetic. It may be given several times."),
        ("organism" = Option<String>, Query, description = "This and the next nine are the context, which every researcher who may search the lab can see. A name or a term, such as human or NCBITaxon:9606. A deposit that has a context keeps it."),
        ("tissue" = Option<String>, Query, description = "Such as plasma."),
        ("disease" = Option<String>, Query, description = "Such as COVID-19."),
        ("country" = Option<String>, Query, description = "Such as Kenya or KE."),
        ("collected" = Option<String>, Query, description = "A month, such as 2026-11."),
        ("instrument" = Option<String>, Query, description = "Such as Q Exactive HF."),
        ("fragmentation" = Option<String>, Query, description = "Such as HCD."),
        ("label" = Option<String>, Query, description = "Such as TMT6plex."),
        ("dataset" = Option<String>, Query, description = "Such as PXD000001."),
        ("origin" = Option<String>, Query, description = "One of clinical, environmental, cultured, synthetic, consensus and predicted."),
    ),
    request_body(content = String, content_type = "application/octet-stream",
        description = "MGF with SEQ, MSP, sptxt, mzSpecLib text, blib, dlib, elib or a table of fragments, gzipped or not."),
    responses(
        (status = 201, description = "Saved.", body = DepositReceipt),
        (status = 200, description = "These bytes were saved before.", body = DepositReceipt),
        (status = 400, description = "The file is faulty; nothing was deposited.", body = Problem, content_type = "application/problem+json"),
        (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
        (status = 409, description = "The file is a deposit that was retired or withdrawn, or that it cannot restore, or it has a spectrum of a withdrawn deposit. Or the curator must answer the problem's question. Nothing was kept.", body = Problem, content_type = "application/problem+json"),
        (status = 412, description = "The replaced deposit's context has another version. Nothing was kept.", body = Problem, content_type = "application/problem+json"),
        (status = 428, description = "A late copy of this upload could undo a later change, so send the header that the problem names. Nothing was kept.", body = Problem, content_type = "application/problem+json"),
        (status = 503, description = "Not confirmed; send it again.", body = Problem, content_type = "application/problem+json"),
    )
)]
fn deposit() {}

/// List the lab's deposits.
#[utoipa::path(get, path = "/v1/deposits", tag = "lab", responses(
    (status = 200, description = "The recorded deposits.", body = DepositList),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
))]
fn list_deposits() {}

/// Correct a deposit's context.
///
/// The body replaces the whole context, with effect within 10 s. It is safe to retry.
#[utoipa::path(put, path = "/v1/deposits/{number}/context", tag = "lab",
    params(("number" = u32, Path, description = "The deposit's number."),
        ("If-Match" = Option<String>, Header, description = "The deposit's digest, as for a withdrawal."),
        ("SpectraMesh-Context-Version" = Option<String>, Header, description = "The deposit's `context_version` in the list. It is needed once the context has been corrected.")),
    request_body(content = Object, description = "The fields are those that a deposit takes as query parameters.",
        example = json!({"organism": "human", "origin": "clinical"})),
    responses(
        (status = 200, description = "The context is saved.", body = crate::ContextRecord),
        (status = 400, description = "A field or a value is wrong.", body = Problem, content_type = "application/problem+json"),
        (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
        (status = 404, description = "The lab has no such deposit.", body = Problem, content_type = "application/problem+json"),
        (status = 409, description = "The deposit was withdrawn, retired or replaced.", body = Problem, content_type = "application/problem+json"),
        (status = 412, description = "The deposit has another digest, or its context has another version. Then `present` has that context.", body = Problem, content_type = "application/problem+json"),
        (status = 428, description = "The context was corrected before, so send SpectraMesh-Context-Version. Or the lab's numbers were given anew, so send If-Match.", body = Problem, content_type = "application/problem+json"),
        (status = 503, description = "Not confirmed; send it again.", body = Problem, content_type = "application/problem+json"),
    )
)]
fn set_context() {}

/// Withdraw a deposit, for good.
///
/// Its hits stop within 10 s, and every node of the lab erases it. It is safe to retry.
#[utoipa::path(delete, path = "/v1/deposits/{number}", tag = "lab",
    params(("number" = u32, Path, description = "The deposit's number."),
        ("If-Match" = Option<String>, Header, description = "The deposit's digest, in quotes. It is required once the lab's numbers have been given anew after a restore.")),
    responses(
        (status = 200, description = "The withdrawal is recorded.", body = Withdrawal),
        (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
        (status = 404, description = "The lab has no such deposit.", body = Problem, content_type = "application/problem+json"),
        (status = 409, description = "The deposit has a replacement that is searched, which the problem names.", body = Problem, content_type = "application/problem+json"),
        (status = 412, description = "The deposit has another digest. Nothing was withdrawn.", body = Problem, content_type = "application/problem+json"),
        (status = 428, description = "The lab's numbers were given anew, so send If-Match. Nothing was withdrawn.", body = Problem, content_type = "application/problem+json"),
        (status = 503, description = "Not confirmed; send it again.", body = Problem, content_type = "application/problem+json"),
    )
)]
fn withdraw() {}

/// Withdraw a file for good, even if a restore has made the lab forget its deposit.
///
/// The lab refuses the file from then on, and withdraws its deposit, or the one that has replaced it. It is safe to retry.
#[utoipa::path(delete, path = "/v1/files/{digest}", tag = "lab",
    params(("digest" = String, Path, description = "All 64 digits of the file's digest.")),
    responses(
        (status = 200, description = "The withdrawal is recorded.", body = FileWithdrawal),
        (status = 400, description = "That is not a whole digest.", body = Problem, content_type = "application/problem+json"),
        (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
        (status = 503, description = "Not confirmed; send it again.", body = Problem, content_type = "application/problem+json"),
    )
)]
fn withdraw_file() {}

/// Say which of two files keeps a number that is in dispute.
///
/// After a restore, the directory and the lab may give one number to different files. If nothing shows
/// which is right, the lab is `damaged` until this is sent. No file is erased. It is safe to retry.
#[utoipa::path(put, path = "/v1/deposits/{number}/digest/{digest}", tag = "lab",
    params(
        ("number" = u32, Path, description = "The number that is in dispute."),
        ("digest" = String, Path, description = "All 64 digits, as the receipt has them."),
    ),
    responses(
        (status = 200, description = "The file has the number.", body = crate::SettledDeposit),
        (status = 400, description = "The number or the digest is malformed.", body = Problem, content_type = "application/problem+json"),
        (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
        (status = 409, description = "That number and that file are not in dispute.", body = Problem, content_type = "application/problem+json"),
        (status = 503, description = "Not confirmed; send it again.", body = Problem, content_type = "application/problem+json"),
    )
)]
fn settle() {}

/// Give numbers to the files that are set aside at this node.
///
/// The list of deposits names them under `set_aside`. It is safe to retry.
#[utoipa::path(post, path = "/v1/adoptions", tag = "lab", params(
    ("revive" = Option<String>, Query, description = "The numbers of withdrawn deposits whose spectra the files may have, with commas between them."),
    ("replace" = Option<String>, Query, description = "The numbers of deposits that the files may replace and withdraw, with commas between them."),
    ("beside" = Option<String>, Query, description = "The numbers of live deposits whose spectra the files may have too, with commas between them. 0 stands for the other files."),
    ("accept_loss" = Option<bool>, Query, description = "Go on without what the lab has lost, once the files have mended what they can."),
    ("SpectraMesh-Seen" = Option<String>, Header, description = "As for an upload."),
), request_body(content = Option<crate::FilesToAdopt>, description = "Without it, all that are set aside when the request arrives."), responses(
    (status = 200, description = "The files have numbers, and are searched within seconds.", body = crate::AdoptedFiles),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 409, description = "The next numbers are kept for lost deposits. The files are numbered once that loss is accepted. Or a file has spectra of another deposit or would replace a deposit, and none is numbered.", body = Problem, content_type = "application/problem+json"),
    (status = 428, description = "A late copy of this request could undo a later change, so send SpectraMesh-Seen.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "Not finished; send it again.", body = Problem, content_type = "application/problem+json"),
))]
fn adopt() {}

/// Go on without what the lab has lost in a restore.
///
/// A lab that lacks a deposit or a removal which a gateway has seen is `damaged`, until it has that back
/// or this is sent. Other files may then get the lost numbers. It is safe to retry.
#[utoipa::path(delete, path = "/v1/losses", tag = "lab", responses(
    (status = 200, description = "No known loss keeps the lab out of answers.", body = crate::AcceptedLoss),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "Not confirmed; send it again.", body = Problem, content_type = "application/problem+json"),
))]
fn accept_loss() {}

/// Say that the lab's old machines are stopped.
///
/// A node that replaces another machine answers changes with 503 until every gateway has shut that
/// machine out. So does one whose `peers` leave out a node that could still answer. This ends both
/// waits. It is safe to retry.
#[utoipa::path(delete, path = "/v1/old-machines", tag = "lab", responses(
    (status = 200, description = "The node waits for no old machine.", body = crate::StoppedMachines),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "Not confirmed; send it again.", body = Problem, content_type = "application/problem+json"),
))]
fn forget_old_machines() {}

/// Take the lab out of the mesh, for good.
///
/// Within 10 s answers are complete without it. It is safe to retry.
#[utoipa::path(delete, path = "/v1/membership", tag = "lab", responses(
    (status = 200, description = "The lab has left.", body = Departure),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "Not confirmed; send it again.", body = Problem, content_type = "application/problem+json"),
))]
fn leave() {}

/// List who searched the lab.
#[utoipa::path(get, path = "/v1/searches", tag = "lab",
    params(("days" = Option<u32>, Query, description = "How many days to list, 7 by default.")),
    responses(
        (status = 200, description = "A row for each researcher and day.", body = SearchLog),
        (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    )
)]
fn list_searches() {}

/// List the researchers and groups that the lab has seen.
#[utoipa::path(get, path = "/v1/searches/names", tag = "lab", responses(
    (status = 200, description = "The names in all days of this node's log.", body = SeenNames),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
))]
fn seen_names() {}

/// Show who may search the lab.
#[utoipa::path(get, path = "/v1/policy", tag = "lab", responses(
    (status = 200, description = "The policy in force at this node.", body = LabPolicy),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
))]
fn policy() {}

/// Find the run and the scan of a hit or a sighting.
#[utoipa::path(get, path = "/v1/deposits/{number}/entries/{index}", tag = "lab",
    params(("number" = u32, Path, description = "The deposit."), ("index" = u32, Path, description = "The entry's index in it.")),
    responses(
        (status = 200, description = "What the lab knows of the entry.", body = crate::EntryRecord),
        (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
        (status = 404, description = "There is no such deposit or entry.", body = Problem, content_type = "application/problem+json"),
        (status = 410, description = "The deposit was withdrawn or replaced.", body = Problem, content_type = "application/problem+json"),
        (status = 503, description = "This node cannot read the deposit now.", body = Problem, content_type = "application/problem+json"),
    )
)]
fn entry() {}

/// Get what an upload gives as `SpectraMesh-Seen`.
#[utoipa::path(get, path = "/v1/removals", tag = "lab", responses(
    (status = 200, description = "The removals that this node and its reachable peers know of.", body = crate::Removals),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "The node has not caught up since it started. Try again.", body = Problem, content_type = "application/problem+json"),
))]
fn removals() {}

/// Find out how much of an upload has reached this node.
#[utoipa::path(get, path = "/v1/uploads/{name}", tag = "lab",
    params(("name" = String, Path, description = "What the upload has given as `SpectraMesh-Upload`.")),
    responses(
        (status = 200, description = "The bytes of its body that have come so far, and one more for each second in which it has waited for the lab to hash its deposits.", body = u64, content_type = "application/json"),
        (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
        (status = 404, description = "It has not begun, or is over.", body = Problem, content_type = "application/problem+json"),
    )
)]
fn upload_progress() {}

/// Wait up to 10 s until an upload has its number.
///
/// That is no receipt, but a file that is sent afterwards gets a later number.
#[utoipa::path(get, path = "/v1/uploads/{name}/number", tag = "lab",
    params(("name" = String, Path, description = "What the upload has given as `SpectraMesh-Upload`.")),
    responses(
        (status = 200, description = "The deposit's number.", body = u32, content_type = "application/json"),
        (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
        (status = 404, description = "It has got none in that time, or is over.", body = Problem, content_type = "application/problem+json"),
    )
)]
fn upload_number() {}

/// Get what a change of the policy gives as `based_on`.
#[utoipa::path(get, path = "/v1/policy/version", tag = "lab", responses(
    (status = 200, description = "The changes that this node and its reachable peers have.", body = PolicyVersion),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
))]
fn policy_version() {}

/// Find out which gateways and aggregators have not heard that the lab blocks somebody.
///
/// It waits about 5 s for those that have not.
#[utoipa::path(get, path = "/v1/policy/spread", tag = "lab", responses(
    (status = 200, description = "Who has heard, as far as the directory knows.", body = crate::BlockSpread),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
))]
fn policy_spread() {}

/// Go on without the changes of policy that the node has lost.
#[utoipa::path(delete, path = "/v1/policy/losses", tag = "lab", responses(
    (status = 200, description = "The node answers again, by this policy.", body = LabPolicy),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "Not confirmed; send it again.", body = Problem, content_type = "application/problem+json"),
))]
fn accept_lost_policy() {}

/// Change who may search the lab.
///
/// It is safe to send the same change again.
#[utoipa::path(patch, path = "/v1/policy", tag = "lab", request_body = PolicyChange, responses(
    (status = 200, description = "Saved, and in force at all the lab's nodes.", body = LabPolicy),
    (status = 202, description = "Saved, and in force at all but `unreached_nodes`.", body = LabPolicy),
    (status = 400, description = "The change is wrong.", body = Problem, content_type = "application/problem+json"),
    (status = 401, description = "The token is absent or unknown.", body = Problem, content_type = "application/problem+json"),
    (status = 412, description = "A stricter change has come since `based_on`. Nothing was changed.", body = Problem, content_type = "application/problem+json"),
    (status = 428, description = "The change loosens the policy, and lacks `based_on`. Nothing was changed.", body = Problem, content_type = "application/problem+json"),
    (status = 503, description = "Not confirmed; send it again.", body = Problem, content_type = "application/problem+json"),
))]
fn change_policy() {}
