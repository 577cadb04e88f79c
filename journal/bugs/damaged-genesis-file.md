# A node with a damaged genesis file blamed its data directory

**How it showed.** By reading, while checking that damage to any of a node's files is repaired or explained. A genesis file that could not be
parsed was not named. One flipped bit that left it readable made another network, and the node advised a new data directory. Errors about a
damaged keystore gave no way out.

**Cause.** Those errors were written for a first start, and no test damaged these files.

**Fix.** Each names the file, and says to restore it or to copy it from another coordinator.

The tests that damage the data directory had two weaknesses of their own, which planted faults showed. Their client had learnt of the other nodes, and
turned to them when the damaged one failed a read. And a bit chosen at random seldom fell in anything that was read. They now ask that node alone, and aim.

**Cost.** None.

**Test.** `a_node_whose_key_config_or_genesis_file_is_damaged_names_the_file_and_the_way_out`, and the three in `tests/disks/damage.rs`
