// The operator's choices. They live in the URL's fragment, so they survive a reload and a change of
// leader, and can be sent to a colleague.

const KEYS = [
  'disk', 'disk_id', 'search', 'status', 'event_type', 'event_disk', 'event_disk_id', 'event_after'
];

/** A choice that was not made is the empty string. */
export function readView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  return Object.fromEntries(KEYS.map((key) => [key, parameters.get(key) || '']));
}

export function updateView(changes) {
  const entries = Object.entries({...readView(), ...changes}).filter(([, value]) => value);
  history.replaceState(null, '', `#${new URLSearchParams(entries)}`);
}
