// Shows the age of the data, and leads to the next leader when this manager fails or follows.

import {findReachableManager} from './api.js';
import {createBadge, createElement} from './elements.js';
import {formatDuration} from './format.js';

const main = document.querySelector('main');
const errorBox = document.getElementById('connection-error');

/** Both are from the latest refresh that succeeded. */
let updateTimeMs = null;
let otherManagers = [];

export function renderAge() {
  document.getElementById('age').textContent = updateTimeMs === null ?
      '' :
      `data is ${formatDuration(Math.floor((Date.now() - updateTimeMs) / 1000))} old`;
}

export function handleSuccess(status) {
  updateTimeMs = Date.now();
  otherManagers = status.managers.filter((manager) => manager.name !== status.leader);
  errorBox.hidden = true;
  main.hidden = false;
  main.classList.remove('stale');
  renderAge();
}

/** A follower learns the next leader by itself, so only a silent manager is left for any other. */
function listCandidates(error) {
  if (error.leader_url) {
    return [{name: 'the leader', url: error.leader_url}];
  }
  return error.code ? [] : otherManagers;
}

export async function handleFailure(error) {
  document.title = 'flowdisk: unknown';
  document.getElementById('health').replaceChildren(createBadge('unknown'));
  main.classList.add('stale');
  errorBox.hidden = false;
  errorBox.textContent =
      `No current data: ${error.code ? error.message : 'this manager does not answer'}. `;
  if (error.code === 'invalid_argument') {
    errorBox.appendChild(createElement('a', '', 'Reset the filters')).href = '#';
  }
  const candidates = listCandidates(error);
  for (const {name, url} of candidates) {
    errorBox.appendChild(createElement('a', '', `Open ${name}`)).href = `${url}/${location.hash}`;
  }
  // A browser behind a tunnel may not reach these addresses, and then keeps this page.
  const url = await findReachableManager(candidates.map((candidate) => candidate.url));
  if (url && !errorBox.hidden) {
    location.replace(`${url}/${location.hash}`);
  }
}
