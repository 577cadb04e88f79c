// Every tone has a shape as well as a colour, so that nothing rests on telling colours apart.

import { h } from '../lib/dom.js';

const circle = radius => `M${-radius} 0a${radius} ${radius} 0 1 0 ${2 * radius} 0a${radius} ${radius} 0 1 0 ${-2 * radius} 0`;

/** Each is drawn around the origin, within 6 units. */
const SHAPES = {
  proved: 'M-4.2 .3l3 3 5.4-6.3',
  working: circle(3.6),
  idle: 'M-3.5 0h7',
  raced: circle(3.4),
  stalled: 'M0-4.4l4.8 8.4h-9.6z',
  // The heaviest of them, since many readers cannot tell its red from the green around it.
  forged: `${circle(6)}M0-1.2l2.1-2.1 1.2 1.2L1.2 0l2.1 2.1-1.2 1.2L0 1.2l-2.1 2.1-1.2-1.2L-1.2 0l-2.1-2.1 1.2-1.2z`,
};

export const shape = (tone, attributes = {}) => h('path.shape', { class: tone, d: SHAPES[tone], ...attributes });

export const mark = tone => h('svg.mark', { viewBox: '-6 -6 12 12', 'aria-hidden': 'true' }, shape(tone));

/** A state in words, with its mark. */
export const state = ([text, tone]) => h('span.state', {}, mark(tone), text);

/** The same, tinted, for the one state that a page is about. */
export const badge = ([text, tone]) => h('span.state.badge', { class: tone }, mark(tone), text);
