//! A Merkle Patricia trie of which only the visited nodes are known.
//!
//! The node encodings are `alloy-trie`'s. That crate builds a trie from all its leaves, and cannot
//! change one that is partly known, which is what this file adds. Every key has 64 nibbles, so no
//! branch holds a value. After an error the trie must not be used again.

use alloc::{boxed::Box, vec::Vec};
use core::mem;

use alloy_primitives::{B256, keccak256};
use alloy_trie::nodes::{BranchNodeRef, ExtensionNodeRef, LeafNodeRef, RlpNode, TrieNode};
use alloy_trie::{EMPTY_ROOT_HASH, Nibbles, TrieMask};

use crate::{Entry, Error, Hint, Preimages};

const KEY_NIBBLES: usize = 64;
const MALFORMED: Error = Error::Malformed(alloy_rlp::Error::Custom("not a trie of 32-byte keys"));

/// A trie, or a subtree.
#[derive(Debug, Default)]
pub(crate) struct Trie {
    /// How a parent refers to it: by hash, or whole if that is shorter. Unset after a change.
    reference: Option<RlpNode>,
    /// Unset until it is visited. A trie with neither field is empty.
    node: Option<Box<Node>>,
}

#[derive(Debug)]
enum Node {
    Leaf(Nibbles, Vec<u8>),
    Extension(Nibbles, Trie),
    Branch(Box<[Trie; 16]>),
}

/// One operation's walk from the root towards an entry.
struct Walk<'a> {
    entry: Entry,
    path: Nibbles,
    preimages: &'a mut dyn Preimages,
}

impl<'a> Walk<'a> {
    fn to(entry: Entry, preimages: &'a mut dyn Preimages) -> Self {
        Self { entry, path: Nibbles::unpack(entry.hash()), preimages }
    }

    fn rest(&self, depth: usize) -> Nibbles {
        self.path.slice(depth..)
    }

    fn nibble(&self, depth: usize) -> usize {
        self.path.get_unchecked(depth).into()
    }

    fn visit<'t>(&mut self, trie: &'t mut Trie, depth: usize) -> Visited<'t> {
        trie.visit(depth, self.preimages, Hint::Node(self.entry))
    }
}

type Visited<'t> = Result<Option<&'t mut Node>, Error>;

impl Trie {
    pub(crate) fn with_root(root: B256) -> Self {
        Self { reference: (root != EMPTY_ROOT_HASH).then(|| RlpNode::word_rlp(&root)), node: None }
    }

    pub(crate) fn root(&mut self) -> B256 {
        let reference = self.reference(&mut Vec::new());
        reference.map_or(EMPTY_ROOT_HASH, |it| it.as_hash().unwrap_or_else(|| keccak256(&*it)))
    }

    pub(crate) fn get(
        &mut self,
        entry: Entry,
        preimages: &mut dyn Preimages,
    ) -> Result<Option<&[u8]>, Error> {
        let (mut walk, mut trie, mut depth) = (Walk::to(entry, preimages), self, 0);
        loop {
            (trie, depth) = match walk.visit(trie, depth)? {
                Some(Node::Leaf(key, value)) if *key == walk.rest(depth) => return Ok(Some(value)),
                Some(Node::Extension(key, child)) if walk.rest(depth).starts_with(key) => {
                    (child, depth + key.len())
                }
                Some(Node::Branch(children)) => (&mut children[walk.nibble(depth)], depth + 1),
                _ => return Ok(None),
            };
        }
    }

    /// Sets each entry to its value, or removes it if it has none.
    pub(crate) fn update(
        &mut self,
        changes: Vec<(Entry, Option<Vec<u8>>)>,
        preimages: &mut dyn Preimages,
    ) -> Result<(), Error> {
        // Removals go last. Then a sibling is needed only if it has moved up in the new trie too,
        // where a batcher can find it.
        let mut removals = Vec::new();
        for (entry, value) in changes {
            match value {
                Some(value) => self.insert(&mut Walk::to(entry, preimages), 0, value)?,
                None => removals.push(entry),
            }
        }
        for entry in removals {
            self.remove(&mut Walk::to(entry, preimages), 0)?;
        }
        Ok(())
    }

    fn insert(&mut self, walk: &mut Walk, depth: usize, value: Vec<u8>) -> Result<(), Error> {
        let rest = walk.rest(depth);
        match walk.visit(self, depth)? {
            None => *self = Node::Leaf(rest, value).into(),
            Some(Node::Leaf(key, old)) if *key == rest => *old = value,
            Some(Node::Extension(key, child)) if rest.starts_with(key) => {
                child.insert(walk, depth + key.len(), value)?;
            }
            Some(Node::Branch(children)) => {
                children[walk.nibble(depth)].insert(walk, depth + 1, value)?;
            }
            Some(Node::Leaf(key, old)) => {
                let old = mem::take(old);
                *self = Self::fork(*key, |key| Node::Leaf(key, old).into(), rest, value);
            }
            Some(Node::Extension(key, child)) => {
                let child = mem::take(child);
                *self = Self::fork(*key, |key| child.behind(key), rest, value);
            }
        }
        self.reference = None;
        Ok(())
    }

    /// A branch where two keys first differ, over the old node with its shorter key and a new leaf.
    fn fork(
        old_key: Nibbles,
        old: impl FnOnce(Nibbles) -> Self,
        new_key: Nibbles,
        value: Vec<u8>,
    ) -> Self {
        let shared = old_key.common_prefix_length(&new_key);
        let mut children = Box::<[Self; 16]>::default();
        children[usize::from(old_key.get_unchecked(shared))] = old(old_key.slice(shared + 1..));
        children[usize::from(new_key.get_unchecked(shared))] =
            Node::Leaf(new_key.slice(shared + 1..), value).into();
        Self::from(Node::Branch(children)).behind(old_key.slice(..shared))
    }

    /// Returns whether the entry was there.
    fn remove(&mut self, walk: &mut Walk, depth: usize) -> Result<bool, Error> {
        let rest = walk.rest(depth);
        match walk.visit(self, depth)? {
            Some(Node::Leaf(key, _)) if *key == rest => self.node = None,
            Some(Node::Extension(key, child)) if rest.starts_with(key) => {
                if !child.remove(walk, depth + key.len())? {
                    return Ok(false);
                }
                *self = mem::take(child).behind(*key);
            }
            Some(Node::Branch(children)) => {
                if !children[walk.nibble(depth)].remove(walk, depth + 1)? {
                    return Ok(false);
                }
                let mut left = (0..16).zip(children.iter_mut()).filter(|(_, it)| !it.is_empty());
                if let (Some((nibble, sibling)), None) = (left.next(), left.next()) {
                    // The result depends on the sibling's kind, which its hash does not tell.
                    let key = Nibbles::from_nibbles([nibble]);
                    let path = walk.path.slice(..depth).join(&key);
                    let hint = Hint::Sibling { removed: walk.entry, path };
                    sibling.visit(depth + 1, walk.preimages, hint)?;
                    *self = mem::take(sibling).behind(key);
                }
            }
            _ => return Ok(false),
        }
        self.reference = None;
        Ok(true)
    }

    /// This subtree with `prefix` before each of its keys. If not yet visited, it must be a branch.
    fn behind(mut self, prefix: Nibbles) -> Self {
        match self.node.as_deref_mut() {
            _ if prefix.is_empty() => self,
            Some(Node::Leaf(key, _) | Node::Extension(key, _)) => {
                *key = prefix.join(key);
                Self { reference: None, node: self.node }
            }
            Some(Node::Branch(_)) | None => Node::Extension(prefix, self).into(),
        }
    }

    fn is_empty(&self) -> bool {
        self.reference.is_none() && self.node.is_none()
    }

    /// The top node, which is `depth` nibbles from the root, decoded from its preimage if need be.
    fn visit(&mut self, depth: usize, preimages: &mut dyn Preimages, hint: Hint) -> Visited<'_> {
        if let (None, Some(reference)) = (&self.node, &self.reference) {
            let node = match reference.as_hash() {
                Some(hash) => alloy_rlp::decode_exact(preimages.get(hash, hint)?)?,
                None => alloy_rlp::decode_exact(reference)?,
            };
            self.node = Some(Box::new(Node::decoded(node, KEY_NIBBLES - depth)?));
        }
        Ok(self.node.as_deref_mut())
    }

    /// Hashes what has changed since the last call. An empty trie has no reference.
    fn reference(&mut self, buffer: &mut Vec<u8>) -> Option<RlpNode> {
        if let (None, Some(node)) = (&self.reference, &mut self.node) {
            self.reference = Some(node.encode(buffer));
        }
        self.reference.clone()
    }
}

impl From<Node> for Trie {
    fn from(node: Node) -> Self {
        Self { reference: None, node: Some(Box::new(node)) }
    }
}

impl Node {
    /// Keys below this node have `nibbles` more nibbles.
    fn decoded(node: TrieNode, nibbles: usize) -> Result<Self, Error> {
        let unvisited = |reference| Trie { reference: Some(reference), node: None };
        match node {
            TrieNode::Leaf(leaf) if leaf.key.len() == nibbles => {
                Ok(Self::Leaf(leaf.key, leaf.value))
            }
            TrieNode::Extension(it) if (1..nibbles).contains(&it.key.len()) => {
                Ok(Self::Extension(it.key, unvisited(it.child)))
            }
            TrieNode::Branch(branch) if nibbles > 0 => {
                let mut children = Box::<[Trie; 16]>::default();
                let present = (0..16).filter(|nibble| branch.state_mask.is_bit_set(*nibble));
                for (nibble, child) in present.zip(branch.stack) {
                    children[usize::from(nibble)] = unvisited(child);
                }
                Ok(Self::Branch(children))
            }
            _ => Err(MALFORMED),
        }
    }

    fn encode(&mut self, buffer: &mut Vec<u8>) -> RlpNode {
        match self {
            Self::Leaf(key, value) => {
                buffer.clear();
                LeafNodeRef::new(key, value).rlp(buffer)
            }
            Self::Extension(key, child) => {
                let child = child.reference(buffer).expect("an extension has a child");
                buffer.clear();
                ExtensionNodeRef::new(key, &child).rlp(buffer)
            }
            Self::Branch(children) => {
                let (mut stack, mut mask) = (Vec::with_capacity(16), TrieMask::default());
                for (nibble, child) in (0..16).zip(children.iter_mut()) {
                    if let Some(reference) = child.reference(buffer) {
                        stack.push(reference);
                        mask.set_bit(nibble);
                    }
                }
                buffer.clear();
                BranchNodeRef::new(&stack, mask).rlp(buffer)
            }
        }
    }
}

#[cfg(test)]
mod tests;
