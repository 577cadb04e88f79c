//! History and its repair, against the bytes of release 0.1.0.

use std::collections::BTreeSet;

use bytes::Bytes;
use coppice_golden::values;
use coppice_proof::Digest;
use coppice_protocol::codec::{decode, encode};
use coppice_protocol::log::Accusation;

use super::page::{EncodedPage, Page};
use super::{Coverage, Key, record::Record, search::Hits};
use crate::machine::disk::Change;
use crate::storage::peers::Request;

#[test]
fn a_page_of_the_first_release_has_the_same_digest_and_rows() {
    let mut kinds = BTreeSet::new();
    for (number, digest, rows) in values::<(u64, Digest, Vec<(Vec<u8>, Bytes)>)>("history-page") {
        let page: Page = decode(&rows[0].1).unwrap();
        for record in &page.records {
            kinds.insert(encode(record)[0]);
            if let Record::Verdicts(_, verdicts) = record {
                assert_eq!(Accusation::decode(verdicts).unwrap().encode(), verdicts);
            }
        }
        let (page, mut changes) = (EncodedPage::new(number, page), Vec::new());
        assert_eq!(encode(&page.link()), encode(&Some((number, digest))));
        page.rows(&mut changes);
        // Later releases add these rows, also to the pages that they find.
        let is_added = |key: &[u8]| matches!(decode(key), Some(Key::Mirror(..) | Key::Caller(..)));
        changes.retain(|it| !matches!(it, Change::Put(key, _) if is_added(key)));
        let puts = Vec::from_iter(rows.into_iter().map(|(key, value)| Change::Put(key, value)));
        assert_eq!(format!("{changes:?}"), format!("{puts:?}"));
    }
    assert_eq!(kinds, (0..9).collect(), "the samples have every kind of record");
}

#[test]
fn the_other_rows_and_the_repair_messages_of_the_first_release_are_unchanged() {
    values::<Key>("history-key");
    values::<(u32, Coverage)>("history-coverage");
    values::<Request>("repair-request");
    values::<Option<Hits>>("repair-hits");
    values::<Option<Vec<Page>>>("repair-pages");
}
