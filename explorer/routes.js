// Which page an address shows. `lib/links.js` makes the addresses.

import { batchPage } from './pages/batch.js';
import { clusterPage } from './pages/cluster.js';
import { jobPage } from './pages/job.js';
import { overviewPage } from './pages/overview.js';
import { proverPage } from './pages/prover.js';
import { proversPage } from './pages/provers.js';
import { rollupPage } from './pages/rollup.js';
import { rollupsPage } from './pages/rollups.js';
import { rulesPage } from './pages/rules.js';
import { slashPage } from './pages/slash.js';
import { slashesPage } from './pages/slashes.js';
import { empty } from './parts/states.js';

const BATCH = String.raw`(?<rollup>[^/]+)/(?<sequence>\d+)(?:@(?<epoch>\d+))?`;
const JOB = String.raw`${BATCH}/(?<level>\d+)\.(?<index>\d+)`;

const ROUTES = [
  ['', 'Overview', overviewPage],
  ['rollups', 'Rollups', rollupsPage],
  ['rollup/(?<rollup>[^/]+)', 'Rollups', rollupPage],
  [`batch/${BATCH}`, 'Rollups', batchPage],
  [`job/${JOB}`, 'Rollups', jobPage],
  ['provers', 'Provers', proversPage],
  ['prover/(?<address>0x[0-9a-fA-F]{40})', null, proverPage],
  ['slashes', 'Slashes', slashesPage],
  [String.raw`slash/${JOB}/(?<attempt>\d+)`, 'Slashes', slashPage],
  ['rules', 'Rules', rulesPage],
  ['cluster', 'Cluster', clusterPage],
];

/** The page for a URL's fragment, with the parameters in its path and its query. */
export function route(fragment) {
  const [path, query] = fragment.replace(/^#\/?/, '').split('?');
  for (const [pattern, section, page] of ROUTES) {
    const match = path.match(`^${pattern}$`);
    if (!match) continue;
    const named = Object.entries(match.groups ?? {}).filter(([, text]) => text).map(([name, text]) => [name, decode(text)]);
    return { section, page, parameters: Object.fromEntries([...new URLSearchParams(query), ...named]) };
  }
  return { page: nowhere };
}

function decode(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text;
  }
}

function nowhere(_, { draw }) {
  draw('Not found', empty('There is no such page', 'Search for an address, a rollup or a batch.'));
}
