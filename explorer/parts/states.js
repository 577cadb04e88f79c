// What stands in for content that is not there.

import { h } from '../lib/dom.js';
import { sentence } from '../lib/format.js';

export const loading = () =>
  h('div.loading', { role: 'status', 'aria-label': 'Loading' }, h('i', {}), h('i', {}), h('i', {}));

export const empty = (title, advice) => h('div.empty', {}, h('strong', {}, title), advice && h('p', {}, prose(advice)));

export const refusal = ({ code, message }) =>
  empty(code === 'malformed' ? 'That cannot be right' : 'Nothing here yet', sentence(message));

/** Text in which commands stand between backticks. */
export const prose = text => text.split('`').map((piece, i) => (i % 2 ? h('code', {}, piece) : piece));
