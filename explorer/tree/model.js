// A batch's tree, kept up to date from its stream.

import { attemptsIn, covers, isUnderWay, troubleIn, winnerOf } from '../lib/attempts.js';
import { ancestorsOf, childrenOf } from './shape.js';

export class Tree {
  /** For each level from the leaves up, its jobs from the left. A job has the `attempts` that cover it, and is the top of those `named`. */
  levels = [];
  /** The jobs that held it up, from the root down. None until one has been offered, or once it is abandoned. */
  criticalPath = [];
  /** If so, its unproved jobs wait for nothing. */
  isAbandoned = false;

  /** Takes in a `TreeUpdate`. */
  apply(update) {
    if (!this.levels.length) this.#plant(update.status);
    this.isAbandoned = update.status.record.abandonment !== null;
    for (const attempt of attemptsIn(update)) {
      this.at(attempt.lease.job.position).named.set(attempt.lease.attempt, attempt);
    }
    for (const job of this.jobs) {
      const named = [job, ...job.ancestors].flatMap(position => [...this.at(position).named.values()]);
      job.attempts = named.filter(attempt => covers(attempt, job)).sort((a, b) => a.offeredAt - b.offeredAt);
      job.winner = winnerOf(job.attempts);
      job.trouble = troubleIn(job.attempts);
      job.state = this.#stateOf(job);
    }
    const hasBegun = this.levels[0].some(job => job.attempts.length);
    this.criticalPath = hasBegun && !this.isAbandoned ? update.critical_path.map(position => this.at(position)) : [];
  }

  /** Children come before their parent. */
  get jobs() {
    return this.levels.flat();
  }

  get leaves() {
    return this.levels[0].length;
  }

  get depth() {
    return this.levels.length - 1;
  }

  at({ level, index }) {
    return this.levels[level]?.[index];
  }

  #plant({ levels, record }) {
    const job = position => ({ id: { batch: record.admission.batch, position }, ...position, ancestors: ancestorsOf(levels[0].jobs, position), named: new Map(), attempts: [] });
    this.levels = levels.map(({ jobs }, level) => Array.from({ length: jobs }, (_, index) => job({ level, index })));
  }

  #stateOf({ level, index, attempts, winner }) {
    if (winner) return 'proved';
    if (attempts.some(isUnderWay)) return 'working';
    return !this.isAbandoned && childrenOf(this.leaves, { level, index }).every(child => this.at(child).winner) ? 'queued' : 'waiting';
  }
}
