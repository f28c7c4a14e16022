import type { Failure } from "./types";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 30_000;
const HTTP_BAD_REQUEST = 400;

export class ApiError extends Error {
  constructor(
    message: string,
    /** The HTTP status, or 0 without a response. */
    readonly status: number,
  ) {
    super(message);
  }
}

export function convertError(error: unknown): ApiError {
  return error instanceof ApiError
    ? error
    : new ApiError("The explorer's server does not answer. Check that `hopgate explorer` is running.", 0);
}

/** Sends a GET request, or a POST request with `body`. */
export async function sendRequest(url: string, signal: AbortSignal, body?: BodyInit): Promise<Response> {
  const response = await fetch(url, {
    method: body === undefined ? "GET" : "POST",
    body,
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  if (response.ok) return response;
  const isJson = response.headers.get("Content-Type") === "application/json";
  // Any other body is a reverse proxy's error page.
  const detail = isJson
    ? ((await response.json()) as Failure).detail
    : `The request failed with HTTP status ${response.status}.`;
  throw new ApiError(detail, response.status);
}

export async function fetchJson<T>(url: string, signal: AbortSignal, body?: BodyInit): Promise<T> {
  return (await (await sendRequest(url, signal, body)).json()) as T;
}

/** The last value that was loaded, and the error of the last request if that failed. */
export interface Resource<T> {
  value?: T;
  error?: ApiError;
}

/** Loads a resource every `intervalMs` while the tab is visible, until `signal` aborts, the request is invalid, or `isFinal` accepts the value. */
export function pollResource<T>(
  load: () => Promise<T>,
  signal: AbortSignal,
  onChange: () => void,
  isFinal?: (value: T) => boolean,
  intervalMs = POLL_INTERVAL_MS,
): Resource<T> {
  const resource: Resource<T> = {};
  const refresh = async () => {
    if (document.hidden && (resource.value ?? resource.error)) {
      document.addEventListener("visibilitychange", () => void refresh(), { once: true, signal });
      return;
    }
    try {
      resource.value = await load();
      resource.error = undefined;
    } catch (error) {
      resource.error = convertError(error);
    }
    if (signal.aborted) return;
    onChange();
    if (resource.error?.status === HTTP_BAD_REQUEST) return; // A repeat would be refused too.
    if (resource.value === undefined) setTimeout(() => void refresh(), POLL_INTERVAL_MS);
    else if (!isFinal?.(resource.value)) setTimeout(() => void refresh(), intervalMs);
  };
  void refresh();
  return resource;
}
