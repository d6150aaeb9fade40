// Reads the REST API of the manager that served the page, and finds the other managers.

const REQUEST_TIMEOUT_MS = 5000;
const PROBE_TIMEOUT_MS = 2000;
const MAX_PAGE_SIZE = 5000;

/** Throws an error with the fields of the API's `error` object, or without `code` if none came. */
export async function fetchJson(path, query = {}) {
  let response;
  let body;
  try {
    response = await fetch(
        `v1/${path}?${new URLSearchParams(query)}`,
        {signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS)});
    body = await response.json();
  } catch (cause) {
    // The DOMException of a timeout has a `code` of its own.
    throw new Error(cause.message, {cause});
  }
  if (!response.ok) {
    throw Object.assign(new Error(), body.error);
  }
  return body;
}

export async function fetchItems(path, query = {}) {
  return (await fetchJson(path, {limit: MAX_PAGE_SIZE, ...query})).items;
}

/** Returns null for a resource that does not exist. */
export async function fetchOptional(path) {
  try {
    return await fetchJson(path);
  } catch (error) {
    if (error.code === 'not_found') {
      return null;
    }
    throw error;
  }
}

/**
 * Returns the first of `urls` that answers this browser, or null. The answer of another origin is
 * opaque, so that manager may be a follower.
 */
export function findReachableManager(urls) {
  const probeManager = async (url) => {
    await fetch(
        `${url}/v1/manager`,
        {mode: 'no-cors', credentials: 'include', signal: AbortSignal.timeout(PROBE_TIMEOUT_MS)});
    return url;
  };
  return Promise.any(urls.map(probeManager)).catch(() => null);
}
