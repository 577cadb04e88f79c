// Where each job is drawn. The tree is a crown: leaves round the rim, merging inwards to a trunk.
// A rim gives 256 leaves twice the room that a row would, which is what lets it fit a phone.

import { depthOf, parentOf, widthOf } from './shape.js';

/** From the root to the tips of the leaves. */
const RADIUS = 420;
/** Room beyond that for their marks. */
const MARGIN = 24;

const polar = (angle, radius) => ({ x: radius * Math.sin(angle), y: -radius * Math.cos(angle) });
const text = ({ x, y }) => `${x.toFixed(1)} ${y.toFixed(1)}`;

/** The places of a tree of so many `leaves`, whose crown spans `degrees`. */
export function layOut(leaves, degrees) {
  const depth = depthOf(leaves);
  // A handful of leaves would look lost around a whole crown.
  const sweep = (Math.min(degrees, 40 + 36 * depth) * Math.PI) / 180;
  const middleOf = (level, index) => ((index << level) + Math.min((index + 1) << level, leaves)) / 2;
  const angleOf = (level, index) => sweep * (middleOf(level, index) / leaves - 0.5);
  const leafWidth = Math.min(30, (0.95 * RADIUS * sweep) / leaves);
  const leafLength = 16 + 1.6 * leafWidth;
  const radiusOf = level => (depth ? (RADIUS - leafLength) * (1 - (level / depth) ** 1.28) : 60);
  const rim = radiusOf(0) + leafLength;
  const foot = Math.max(150, polar(sweep / 2, RADIUS + MARGIN).y + 10);

  function leaf(angle) {
    const belly = radiusOf(0) + 0.55 * leafLength;
    const [base, tip] = [radiusOf(0) - 1, rim].map(radius => text(polar(angle, radius)));
    const [left, right] = [-1, 1].map(side => text(polar(angle + Math.atan((side * leafWidth) / belly), Math.hypot(belly, leafWidth))));
    return `M${base}Q${left} ${tip}Q${right} ${base}`;
  }

  function place(level, index) {
    const [angle, radius] = [angleOf(level, index), radiusOf(level)];
    const node = polar(angle, radius);
    const parent = parentOf(leaves, { level, index }) ?? { level, index };
    const [parentAngle, parentRadius] = [angleOf(parent.level, parent.index), radiusOf(parent.level)];
    const inwards = share => radius + share * (parentRadius - radius);
    const limb = [polar(angle, inwards(0.35)), polar((angle + 2 * parentAngle) / 3, inwards(0.7)), polar(parentAngle, parentRadius)];
    const stem = level === depth ? `L0 ${foot}` : `C${limb.map(text).join(' ')}`;
    return {
      ...(level ? node : polar(angle, radius + leafLength / 2)),
      branch: `M${text(node)}${stem}`,
      leaf: level ? '' : leaf(angle),
      markAt: level ? node : polar(angle, rim + 11),
      girth: (1.1 * 1.36 ** (level + (8 - depth) * 0.6)).toFixed(1),
    };
  }

  const reach = RADIUS + MARGIN;
  const top = rim + MARGIN;
  const levels = Array.from({ length: depth + 1 }, (_, level) =>
    Array.from({ length: widthOf(leaves, level) }, (_, index) => place(level, index)));
  return {
    box: { x: -reach, y: -top, width: 2 * reach, height: top + foot + 12 },
    of: ({ level, index }) => levels[level][index],
  };
}
