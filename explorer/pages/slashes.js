// Every slash, or one prover's, from the newest backwards.

import { every, read, untilChanged } from '../lib/api.js';
import { h } from '../lib/dom.js';
import { withQuery } from '../lib/links.js';
import { heading, pager } from '../parts/layout.js';
import { proverLink } from '../parts/names.js';
import { slashTable } from '../parts/slashes.js';
import { empty } from '../parts/states.js';

const PAGE = 25;

export async function slashesPage({ account, before }, { signal, draw }) {
  const page = untilChanged(() => read('slashes', { account, before, limit: PAGE }));
  const whose = account ? { account } : {};
  await every(2000, signal, async () => {
    const { time, supply } = await read('market');
    const { slashes, next } = await page(supply.burnt);
    draw('Slashes',
      heading({
        title: account ? ['Slashes of ', proverLink(account)] : 'Slashes',
        lead: 'Stake is burnt for a bad proof or an expired lease, and for nothing else. Anyone can check the evidence.',
      }),
      h('section.card', {}, slashes.length ? slashTable(slashes, time) : empty('Nobody has been slashed')),
      pager(['Newest', before && withQuery(whose)], ['Older', next && withQuery({ ...whose, before: next })]));
  });
}
