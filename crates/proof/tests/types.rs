//! The plain types: geometry, encodings and order.

use coppice_proof::*;
use proptest::prelude::*;

#[test]
fn slots_number_the_positions_densely_with_children_first() {
    for tree in (1..=1_024).map(|leaves| Tree::new(leaves).unwrap()) {
        assert_eq!(tree.positions().count(), tree.jobs());
        assert_eq!((tree.positions().last(), tree.parent(tree.root())), (Some(tree.root()), None));
        assert_eq!(tree.leaves_under(tree.root()), 0..tree.leaves());
        for (slot, position) in tree.positions().enumerate() {
            assert_eq!(tree.slot(position), Some(slot));
            assert_eq!(tree.children(position).is_none(), position.is_leaf());
            let Some(children @ [left, right]) = tree.children(position) else { continue };
            assert_eq!(children.map(|child| tree.parent(child)), [Some(position); 2]);
            assert!(children.iter().all(|&child| tree.slot(child).unwrap() < slot));
            assert_eq!(Position::merge(left, right), Some(position));
            let [left, right, both] = [left, right, position].map(|it| tree.leaves_under(it));
            assert_eq!((left.end, left.start..right.end), (right.start, both));
        }
    }
}

#[test]
fn an_odd_node_moves_up_and_keeps_its_position() {
    let (tree, at) = (Tree::new(5).unwrap(), |level, index| Position { level, index });
    assert_eq!(tree.children(at(3, 0)), Some([at(2, 0), at(0, 4)]));
    assert_eq!([at(0, 3), at(0, 4)].map(|leaf| tree.ancestors(leaf).count()), [3, 1]);
    assert_eq!([at(1, 2), at(2, 1)].map(|place| tree.slot(place)), [None; 2]);
    for (left, right) in
        [(at(0, 4), at(2, 0)), (at(2, 0), at(0, 5)), (at(1, 1), at(0, 4)), (at(0, 1), at(0, 0))]
    {
        assert_eq!(Position::merge(left, right), None);
    }
}

#[test]
fn decoding_refuses_what_the_constructors_refuse() {
    assert!(serde_json::from_str::<Depth>("11").is_err());
    assert!(postcard::from_bytes::<Depth>(&[11]).is_err());
    assert!(["0", "1025"].iter().all(|text| serde_json::from_str::<Tree>(text).is_err()));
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
        profile: StandInSettings::new(Work(6000), Work(3000)).profile(Depth::DEFAULT),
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
        let tree = Tree::MAX;
let _ = (tree.parent(position), tree.children(position), tree.leaves_under(position));
let _ = Position::merge(position, position.sibling());
        let in_tree = level <= 8 && index < 256 >> level;
        prop_assert_eq!(Depth::DEFAULT.tree().slot(position).is_some(), in_tree);
    }

    #[test]
    fn leaves_share_out_every_transaction_evenly_and_in_order(
        list in prop::collection::vec(prop::collection::vec(any::<u8>(), 0..9), 1..600),
        levels in 0..=8u8,
    ) {
        let (transactions, depth) = (Transactions::new(&list)?, Depth::try_from(levels)?);
        let mut seen = Vec::new();
        for range in transactions.split(depth.tree()) {
            let leaf = Transactions::decode(transactions.bytes().slice(range)).ok();
            let share: Vec<_> = leaf.iter().flat_map(Transactions::iter).map(Vec::from).collect();
            prop_assert!(share.len() - list.len() / usize::from(depth.tree().leaves()) <= 1);
            seen.extend(share);
        }
        prop_assert_eq!(seen, list);
    }
}
