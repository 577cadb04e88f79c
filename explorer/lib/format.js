// Numbers, times and names, as people read them. The API gives 64-bit numbers as strings.

const pad = number => String(number).padStart(2, '0');

export const count = number => BigInt(number).toLocaleString('en-US');
export const plural = (number, one, many = `${one}s`) => `${count(number)} ${Number(number) === 1 ? one : many}`;
export const money = amount => plural(amount, 'unit');
export const percent = share => `${Math.round(100 * share)}%`;
export const shorten = hex => `${hex.slice(0, 6)}…${hex.slice(-4)}`;
export const sum = numbers => numbers.reduce((total, number) => total + number, 0);
export const sentence = text => text[0].toUpperCase() + text.slice(1);

/** `STANDING_SHORT_OF_STAKE` is `short_of_stake` to an enum whose `prefix` is `STANDING`. */
export const variant = (value, prefix) => value.slice(prefix.length + 1).toLowerCase();

/** A length of time, in two units at most. */
export function length(milliseconds) {
  const time = Math.max(0, Number(milliseconds));
  if (time < 1000) return `${Math.round(time)} ms`;
  if (time < 59950) return `${Number((time / 1000).toFixed(1))} s`;
  const seconds = Math.round(time / 1000);
  const pair = (whole, large, part, small) => `${Math.floor(whole)} ${large}${Math.floor(part) ? ` ${Math.floor(part)} ${small}` : ''}`;
  if (seconds < 3600) return pair(seconds / 60, 'min', seconds % 60, 's');
  if (seconds < 86400) return pair(seconds / 3600, 'h', (seconds / 60) % 60, 'min');
  return pair(seconds / 86400, 'd', (seconds / 3600) % 24, 'h');
}

/** A length of time as a countdown shows it. */
export function clock(milliseconds) {
  const seconds = Math.floor(Math.abs(milliseconds) / 1000);
  const [hours, minutes] = [Math.floor(seconds / 3600), Math.floor(seconds / 60) % 60];
  if (hours >= 100) return length(seconds * 1000);
  return `${hours ? `${hours}:${pad(minutes)}` : minutes}:${pad(seconds % 60)}`;
}

export function ago(time, now) {
  const elapsed = Number(now) - Number(time);
  if (elapsed < 1000) return 'just now';
  const unit = elapsed < 60000 ? 1000 : 60000;
  return `${length(elapsed - (elapsed % unit))} ago`;
}

const dated = options => time => new Date(Number(time)).toLocaleString('en-GB', options);
export const timeOfDay = dated({ timeStyle: 'medium' });
export const moment = dated({ dateStyle: 'medium', timeStyle: 'medium' });

export function size(bytes) {
  const power = Math.min(3, Math.floor(Math.log10(Math.max(1, Number(bytes))) / 3));
  return `${Number((Number(bytes) / 1000 ** power).toFixed(1))} ${['B', 'kB', 'MB', 'GB'][power]}`;
}

export const jobName = ({ level, index }) => (level ? `Merge ${index} of level ${level}` : `Leaf ${index}`);

/** The jobs that an offer or lease covers. */
export function spanName({ lease: { job: { position } }, height }) {
  const row = position.level - height;
  return height ? `${jobName(position)}, from ${row ? `level ${row}` : 'its leaves'} up` : jobName(position);
}

/** A daemon that is stopping announces no slots, and still fills one for each job in hand. */
export const slotsInUse = (busy, announced) => `${busy} of ${Math.max(busy, announced)}`;

/** A prover's pace is its time over the reference prover's, in thousandths. This is its inverse. */
export const speed = pace => `${(1000 / Math.max(1, Number(pace))).toFixed(2)}×`;

/** A word as a shell must be given it. */
export const quoted = word => (/^\w[\w./-]*$/.test(word) ? word : `'${word.replaceAll("'", String.raw`'\''`)}'`);
