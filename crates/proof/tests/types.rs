//! The plain types: geometry, encodings and order.

use coppice_proof::*;
use proptest::prelude::*;

#[test]
fn slots_number_the_positions_densely_with_children_first() {
    for depth in (0..=8).filter_map(Depth::new) {
        assert_eq!(depth.positions().count(), depth.jobs());
        assert_eq!(depth.positions().last(), Some(depth.root()));
        for (slot, position) in depth.positions().enumerate() {
            assert_eq!(depth.slot(position), Some(slot));
            for child in position.children().into_iter().flatten() {
                assert_eq!(child.parent(), position);
                assert!(depth.slot(child).unwrap() < slot);
            }
        }
    }
}

#[test]
fn decoding_refuses_what_the_constructors_refuse() {
    assert!(serde_json::from_str::<Depth>("9").is_err());
    assert!(postcard::from_bytes::<Depth>(&[9]).is_err());
    for name in ["", "a/b", "a\nb", "a\0", &"a".repeat(33)] {
        assert!(serde_json::from_value::<RollupName>(name.into()).is_err(), "{name:?}");
    }
    assert!(serde_json::from_value::<Settings>("00".repeat(257).into()).is_err());
    assert!("0x1234".parse::<Address>().is_err());
    assert_eq!(Transactions::decode([].as_slice().into()), Err(InvalidTransactions::Empty));
    let cut_short = [0, 0, 0, 2, 1].as_slice().into();
    assert_eq!(Transactions::decode(cut_short), Err(InvalidTransactions::Truncated));
}

#[test]
fn a_task_is_hexadecimal_in_json_and_raw_in_binary() {
    let batch = BatchId::new("kestrel".parse().unwrap(), Sequence(7));
    let (job, state) = (batch.job(Position::leaf(3)), State(Digest::ZERO));
    let task = Task {
        profile: StandInSettings::new(Work(6000), Work(3000)).profile(Depth::FULL),
        statement: Statement { job, transactions: Digest::of(b""), before: state, after: state },
        children: None,
        prover: Address([0xab; 20]),
    };
    let json = serde_json::to_value(&task).unwrap();
    assert_eq!(json["prover"], format!("0x{}", "ab".repeat(20)));
    assert_eq!(serde_json::from_value::<Task>(json).unwrap(), task);
    let binary = postcard::to_stdvec(&task).unwrap();
    assert!(binary.ends_with(&[0xab; 20]));
    assert_eq!(postcard::from_bytes::<Task>(&binary).unwrap(), task);
}

proptest! {
    #[test]
    fn names_order_as_their_text_does(one in "[ab]{15,18}é?", other in "[ab]{1,30}é?") {
        let names: [RollupName; 2] = [one.parse()?, other.parse()?];
        prop_assert_eq!(names[0].cmp(&names[1]), one.cmp(&other));
        prop_assert_eq!(names[1].as_str(), other);
    }

    #[test]
    fn no_position_causes_a_panic(level: u8, index: u16) {
        let position = Position { level, index };
        let _ = (position.parent(), position.sibling(), position.children());
        let in_tree = level <= 8 && index < 256 >> level;
        prop_assert_eq!(Depth::FULL.slot(position).is_some(), in_tree);
    }

    #[test]
    fn leaves_share_out_every_transaction_evenly_and_in_order(
        list in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..9), 1..600),
        levels in 0..=8u8,
    ) {
        let (transactions, depth) = (Transactions::new(&list)?, Depth::try_from(levels)?);
        let mut seen = Vec::new();
        for range in transactions.split(depth) {
            let leaf = Transactions::decode(transactions.bytes().slice(range)).ok();
            let share: Vec<_> = leaf.iter().flat_map(Transactions::iter).map(Vec::from).collect();
            prop_assert!(share.len() - list.len() / usize::from(depth.leaves()) <= 1);
            seen.extend(share);
        }
        prop_assert_eq!(seen, list);
    }
}
