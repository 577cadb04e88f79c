// The explorer shows one page at a time, and keeps it fresh for as long as it can be seen.
//
// A page is an async function that reads the public API and draws what it finds, again and again.
// When it fails, what it drew stays, and it is started afresh. That is all there is to surviving a
// coordinator's restart.

import { Failure, pause } from './lib/api.js';
import { patch } from './lib/dom.js';
import { route } from './routes.js';
import { setUpFrame, showConnection, showSection } from './frame.js';
import { empty, loading, refusal } from './parts/states.js';

const RETRY_MS = 1000;
const main = document.getElementById('page');
let visit = new AbortController();

async function show() {
  visit.abort();
  if (document.hidden) return;
  const { signal } = (visit = new AbortController());
  const { page, parameters } = route(location.hash);
  const draw = (title, ...content) => {
    if (signal.aborted) return;
    document.title = `${title} · Coppice`;
    patch(main, content);
    showConnection(null);
  };
  while (!signal.aborted) {
    try {
      return await page(parameters, { signal, draw });
    } catch (error) {
      if (signal.aborted) return;
      if (!(error instanceof Failure)) {
        draw('Error', empty('This page has failed', 'If its coordinator has just been upgraded, reloading will mend it.'));
        throw error;
      }
      // What is missing now may be about to arrive, so even a refusal is asked about again.
      if (error.retryable) showConnection(error);
      else draw('Not found', refusal(error));
      await pause(error.retryable ? RETRY_MS : 3 * RETRY_MS);
    }
  }
}

function navigate() {
  // An element that is removed loses the focus, and its page must not draw in answer to that.
  visit.abort();
  showSection(route(location.hash).section);
  patch(main, []);
  patch(main, [loading()]);
  scrollTo(0, 0);
  show();
}

setUpFrame();
addEventListener('hashchange', navigate);
document.addEventListener('visibilitychange', show);
navigate();
