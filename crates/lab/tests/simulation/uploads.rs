//! Reads an upload when the machine says so, as the curators' API does.

use std::collections::BTreeSet;

use library::Digest;
use spectra::Provenance;
use spectramesh_lab::machine::*;

use crate::files;
use crate::world::{Host, NodeId, World};

/// One that is under way.
#[derive(Clone)]
pub struct ModelUpload {
    /// Its provenance has the digest of its entries already.
    pub upload: Upload,
    /// The deposits that had a receipt when it began.
    pub confirmed: BTreeSet<Digest>,
    /// Those whose files the node lacked when it last compared them.
    pub lacked: BTreeSet<Digest>,
}

impl World {
    pub fn take_upload_step(&mut self, node: NodeId, id: RequestId, step: UploadStep) {
        let end =
            move |world: &mut World, finding| world.send(node, Event::UploadRead(id, finding));
        let delay = self.delay();
        self.after(delay, Host::Node(node), move |world| {
            let upload = world.nodes[node].running.as_ref().unwrap().uploads[&id].upload.clone();
            let file = match step {
                UploadStep::Learn(_) => return end(world, Finding::Learnt),
                UploadStep::Examine(digest, record) => {
                    let recorded = record.map(|it| it.reading.provenance);
                    let finding = world.examine(node, &upload, digest, recorded);
                    let held = world.nodes[node].disk.reading_of(&digest);
                    if let Some(provenance) = recorded.or(held) {
                        let is_same = provenance.entries == upload.provenance.entries;
                        is_same.then(|| {
                            world.note_run_file((node, id), &upload, (digest, provenance))
                        });
                    }
                    return end(world, finding);
                }
                UploadStep::Compare(all) => {
                    let comparison = world.compare_scans(node, id, all);
                    return end(world, Finding::Compared(comparison));
                }
                UploadStep::Stage { digest, replaces, .. } => {
                    world.note_staged(node, &upload, digest);
                    (digest, Provenance { replaces, ..upload.provenance })
                }
                UploadStep::Restore(record) => (record.digest, record.reading.provenance),
            };
            world.nodes[node].running.as_mut().unwrap().requested.insert(file.0);
            world.note_run_file((node, id), &upload, file);
            world.store_file(node, file, move |world, is_stored| {
                let staged = Finding::Staged(files::describe_as(file.0, file.1));
                let goes_on = is_stored && !world.gives_up((node, id));
                end(world, if goes_on { staged } else { Finding::Failed })
            });
        });
    }

    fn examine(
        &mut self,
        id: NodeId,
        upload: &Upload,
        digest: Digest,
        recorded: Option<Provenance>,
    ) -> Finding {
        let node = &mut self.nodes[id];
        node.running.as_mut().unwrap().requested.insert(digest);
        node.disk.require_reading(&digest, recorded);
        let held = node.disk.sync_file(&digest).and(node.disk.reading_of(&digest));
        let has_same_entries =
            held.or(recorded).is_some_and(|it| it.entries == upload.provenance.entries);
        self.note_file(id, digest);
        let evidence =
            Evidence { is_held: held.is_some(), has_same_entries, ..Evidence::default() };
        Finding::Examined(evidence, held.map(|it| files::describe_as(digest, it)))
    }

    /// The hashes of withdrawn deposits are never lost here. The machine has no part in keeping them.
    fn compare_scans(&mut self, node: NodeId, id: RequestId, all: ToCompare) -> Comparison {
        let (node, scans) = (&mut self.nodes[node], &self.copies);
        let running = node.running.as_mut().unwrap();
        let model = running.uploads.get_mut(&id).unwrap();
        let recorded = running.machine.records().map(|it| it.digest);
        model.lacked = recorded.filter(|it| all.files().all(|held| held != *it)).collect();
        scans.compare(&model.upload.bytes, all)
    }
}
