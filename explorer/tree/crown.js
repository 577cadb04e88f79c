// The tree, drawn. Each job is the branch that carries its proof to its parent.

import { STATES } from '../lib/attempts.js';
import { h } from '../lib/dom.js';
import { jobName } from '../lib/format.js';
import { to } from '../lib/links.js';
import { shape, state } from '../parts/marks.js';
import { hex } from '../parts/names.js';
import { layOut } from './geometry.js';
import { parentOf } from './shape.js';

const narrow = matchMedia('(max-width: 640px)');
/** How far from a job the pointer may be, in the drawing's units. */
const REACH = 40;
const ATTEMPTS_IN_A_TIP = 5;
const UNOFFERED = { queued: 'Waiting for a prover', waiting: 'Waiting for its two children' };
const MOVES = {
  ArrowLeft: ({ level, index }) => ({ level, index: index - 1 }),
  ArrowRight: ({ level, index }) => ({ level, index: index + 1 }),
  ArrowUp: ({ level, index }) => ({ level: level - 1, index: 2 * index }),
  ArrowDown: (job, leaves) => parentOf(leaves, job) ?? job,
};

export class Crown {
  #tree;
  #redraw;
  #places;
  #degrees;
  #chosen = null;

  /** `redraw` is called when the reader picks out another job. */
  constructor(tree, redraw) {
    [this.#tree, this.#redraw] = [tree, redraw];
  }

  describe() {
    const degrees = narrow.matches ? 290 : 224;
    if (degrees !== this.#degrees) [this.#places, this.#degrees] = [layOut(this.#tree.leaves, degrees), degrees];
    const [{ jobs, criticalPath }, { box, of }] = [this.#tree, this.#places];
    const branch = job => h('path.branch', { class: job.state, d: of(job).branch, 'stroke-width': of(job).girth });
    const leaf = job => h('path.leaf', { class: job.state, d: of(job).leaf });
    const marked = job => h('g.trouble', { '--x': of(job).markAt.x, '--y': of(job).markAt.y, class: job.trouble },
      h('circle', { r: job.trouble === 'raced' ? 3.4 : 7.5 }), shape(job.trouble));
    const marks = kind => h('g', {}, jobs.filter(job => job.trouble === kind).map(marked));
    return h('div.crown', {},
      h('svg', { viewBox: Object.values(box).join(' '), ...this.#controls() },
        h('g.critical', {}, criticalPath.map(job => h('path', { d: of(job).branch + of(job).leaf, 'stroke-width': Number(of(job).girth) + 9 }))),
        h('g', {}, jobs.map(branch)),
        h('g', {}, this.#tree.levels[0].map(leaf)),
        ['raced', 'stalled', 'forged'].map(marks),
        this.#chosen && h('circle.chosen', { cx: of(this.#chosen).x, cy: of(this.#chosen).y, r: 12 })),
      h('div', { 'aria-live': 'polite' }, this.#chosen && this.#tip(this.#chosen)));
  }

  #controls() {
    const open = job => job && (location.hash = to.job(job.id));
    return {
      tabindex: 0,
      role: 'application',
      'aria-label': 'The tree of jobs. Arrow keys move through it, and Enter opens a job.',
      class: this.#chosen && 'pointing',
      onpointermove: event => this.#choose(this.#nearest(event)),
      onpointerleave: () => this.#choose(null),
      onblur: () => this.#choose(null),
      onclick: event => void open(this.#nearest(event)),
      onkeydown: event => {
        if (event.key === 'Enter') open(this.#chosen);
        if (!MOVES[event.key]) return;
        event.preventDefault();
        const next = this.#chosen ? MOVES[event.key](this.#chosen, this.#tree.leaves) : { level: this.#tree.depth, index: 0 };
        this.#choose(this.#tree.at(next) ?? this.#chosen);
      },
    };
  }

  #choose(job) {
    if (job === this.#chosen) return;
    this.#chosen = job;
    this.#redraw();
  }

  #nearest({ clientX, clientY, currentTarget }) {
    const { x, y } = new DOMPoint(clientX, clientY).matrixTransform(currentTarget.getScreenCTM().inverse());
    const distance = job => Math.hypot(this.#places.of(job).x - x, this.#places.of(job).y - y);
    const nearest = this.#tree.jobs.reduce((best, job) => (distance(job) < distance(best) ? job : best));
    return distance(nearest) <= REACH ? nearest : null;
  }

  #tip(job) {
    const [{ x, y }, { box }] = [this.#places.of(job), this.#places];
    const attempt = ({ prover, state: key, height }) => h('li', {}, state(STATES[key]), height > 0 && h('span.muted', {}, 'in a span'), hex(prover));
    return h('div.tip', { class: x > 0 && 'leftwards', '--x': (x - box.x) / box.width, '--y': (y - box.y) / box.height },
      h('strong', {}, jobName(job)),
      UNOFFERED[job.state] && h('p.muted', {}, this.#tree.isAbandoned ? 'Abandoned with its batch' : UNOFFERED[job.state]),
      h('ul', {}, job.attempts.slice(-ATTEMPTS_IN_A_TIP).map(attempt)));
  }
}
