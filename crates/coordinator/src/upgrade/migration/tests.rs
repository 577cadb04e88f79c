use serde::Deserialize;

use super::*;

#[derive(Serialize)]
struct Old {
    fee: u64,
    limits: Vec<OldLimit>,
}

#[derive(Serialize)]
struct OldLimit {
    bytes: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct New {
    limits: Vec<NewLimit>,
}

/// Like the market's rules, it has defaults for the sake of files that people write.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
struct NewLimit {
    leaves: u64,
    bytes: u64,
}

fn old() -> Tree {
    Tree::of(&Old { fee: 3, limits: vec![OldLimit { bytes: 7 }] })
}

fn drop_the_fee(state: &mut Tree) -> Result<(), String> {
    edits::remove(state, "fee")
}

fn count_leaves(state: &mut Tree) -> Result<(), String> {
    edits::insert(state, "limits.*.leaves", 256)
}

#[test]
fn steps_add_and_drop_fields_without_the_old_types() {
    let migrated = run_steps(old(), &[drop_the_fee, count_leaves]);
    assert_eq!(migrated, Ok(New { limits: vec![NewLimit { leaves: 256, bytes: 7 }] }));
}

#[test]
fn a_forgotten_step_is_named_though_serde_would_hide_it() {
    let complaint = |step: Step| run_steps::<New>(old(), &[step]).unwrap_err();
    assert_eq!(complaint(drop_the_fee), "no step accounts for `state.limits[0].leaves`");
    assert_eq!(complaint(count_leaves), "no step accounts for `state.fee`");
}

#[test]
fn a_path_passes_over_none_and_other_variants_but_not_a_missing_field() {
    let limits = [None, Some(Err(())), Some(Ok(OldLimit { bytes: 7 }))];
    let mut state = Tree::of(&limits);
    edits::insert(&mut state, "*.Ok.leaves", 256).unwrap();
    let migrated: Vec<Option<Result<NewLimit, ()>>> = state.read().unwrap();
    assert_eq!(migrated, [None, Some(Err(())), Some(Ok(NewLimit { leaves: 256, bytes: 7 }))]);
    let complaint = edits::remove(&mut state, "*.Ok.bites").unwrap_err();
    assert_eq!(complaint, "the field `bites` is missing");
}

#[test]
fn what_no_step_reaches_stays_packed() {
    let mut state = old();
    drop_the_fee(&mut state).unwrap();
    assert!(matches!(&state, Tree::Map(fields) if matches!(fields[..], [(_, Tree::Packed(_))])));
}

#[test]
fn a_step_reaches_into_lists_and_maps_of_unknown_length() {
    let state = b"\xbf\x66limits\x9f\xbf\x65bytes\x07\xff\xff\xff";
    let migrated = run_steps(Tree::Packed(Bytes::from_static(state)), &[count_leaves]);
    assert_eq!(migrated, Ok(New { limits: vec![NewLimit { leaves: 256, bytes: 7 }] }));
}
