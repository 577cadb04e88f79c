// Which jobs a tree of so many leaves has. Each level pairs its nodes from the left, and an odd node at
// the end moves up unchanged until a level has a partner for it.

export const depthOf = leaves => Math.ceil(Math.log2(leaves));

/** How many jobs there are at a level. */
export const widthOf = (leaves, level) => (level ? Math.ceil(leaves / 2 ** (level - 1)) >> 1 : leaves);

/** The merge that takes in a job's proof. The root has none. */
export function parentOf(leaves, { level, index }) {
  if (level >= depthOf(leaves)) return null;
  const above = { level: level + 1, index: index >> 1 };
  return above.index < widthOf(leaves, above.level) ? above : parentOf(leaves, above);
}

/** The merges on the way from a job to the root, the lowest first. */
export function ancestorsOf(leaves, job) {
  const parent = parentOf(leaves, job);
  return parent ? [parent, ...ancestorsOf(leaves, parent)] : [];
}

/** A merge's left and right child. A leaf has none. */
export function childrenOf(leaves, { level, index }) {
  const highest = (level, index) => (level && index >= widthOf(leaves, level) ? highest(level - 1, 2 * index) : { level, index });
  return level ? [0, 1].map(side => highest(level - 1, 2 * index + side)) : [];
}
