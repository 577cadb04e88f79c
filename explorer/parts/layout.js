// The pieces from which pages are laid out.

import { h } from '../lib/dom.js';

/** The top of a page. `trail` is a list of links that lead to it. */
export function heading({ trail = [], title, badge, lead, action }) {
  return h('header.heading', {},
    h('div', {},
      trail.length > 0 && h('nav.trail', { 'aria-label': 'Breadcrumb' }, trail),
      h('div.title', {}, h('h1', {}, title), badge),
      lead && h('p.lead', {}, lead)),
    action);
}

export const link = (href, ...text) => h('a', { href }, text);

export const card = (title, aside, ...content) =>
  h('section.card', {}, h('header', {}, h('h2', {}, title), aside && h('div.aside', {}, aside)), content);

/** A row of large figures, each `[label, value, note]`. */
export const figures = (...items) =>
  h('dl.figures', {}, items.map(([label, value, note]) =>
    h('div', {}, h('dt', {}, label), h('dd.figure', {}, value), h('dd.note', {}, note))));

/** A list of `[label, value]`. */
export const facts = (...items) =>
  h('dl.facts', {}, items.filter(Boolean).map(([label, value]) => h('div', {}, h('dt', {}, label), h('dd', {}, value))));

/** `columns` are `[title, cell, class]`. The class `number` aligns right, and `wide` hides on a phone. */
export const table = (rows, columns) =>
  h('div.scroller', {}, h('table', {},
    h('thead', {}, h('tr', {}, columns.map(([title, , kind]) => h('th', { class: kind, scope: 'col' }, title)))),
    h('tbody', {}, rows.map(row => h('tr', {}, columns.map(([, cell, kind]) => h('td', { class: kind }, cell(row))))))));

/** Links to the first page and the next, each `[text, href]` with no href if there is none. */
export function pager(...links) {
  const button = ([text, href]) => h('a.button', { href, 'aria-disabled': !href && 'true' }, text);
  return links.some(([, href]) => href) && h('nav.pager', { 'aria-label': 'Pages' }, links.map(button));
}

export const meter = (share, tone = 'proved') => h('span.meter', { class: tone, '--share': Math.min(1, share) || 0 });

export const muted = (...text) => h('span.muted', {}, text);

export const command = text => h('pre.command', {}, h('code', {}, text));
