// The latest era that this browser has seen here. A coordinator that is restored from before it refuses every read that names it.

const HEADER = 'coppice-era';
/** These reads ask about the coordinator itself, so its answer counts in any era. */
const FOR_ANY_ERA = ['network', 'node', 'cluster'];

export const forgetEra = () => localStorage.removeItem('era');

/**
 * Gives `send` the headers for a read of `path`. Returns its response, and whether that is from before the era.
 * @param {string} path
 * @param {(headers: Record<string, string>) => Promise<Response>} send
 * @returns {Promise<{ response: Response, isOutdated?: boolean }>}
 */
export async function inLatestEra(path, send) {
  if (FOR_ANY_ERA.includes(path)) return { response: await send({}) };
  const seen = localStorage.getItem('era');
  const [network, digest] = seen?.split('/') ?? [];
  const response = await send(digest ? { [HEADER]: digest } : {});
  const named = response.headers.get(HEADER);
  const isOtherNetwork = Boolean(seen && named) && !named?.startsWith(`${network}/`);
  // Another read may have brought a later era meanwhile.
  if (named && (response.ok || isOtherNetwork) && localStorage.getItem('era') === seen) localStorage.setItem('era', named);
  if (isOtherNetwork) return inLatestEra(path, send);
  return { response, isOutdated: response.status === 503 && Boolean(seen && named) && named !== seen };
}
