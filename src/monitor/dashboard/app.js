// Sign-in, routing by URL fragment, and periodic refresh.
import {renderCall} from './call.js';
import {renderHistory, renderLinks, renderRelay, renderVerdicts} from './details.js';
import {renderOverview} from './overview.js';

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const VIEWS = new Map([
  ['call', renderCall], ['history', renderHistory], ['links', renderLinks],
  ['relay', renderRelay], ['verdicts', renderVerdicts],
]);

const main = document.querySelector('main');
const loginForm = document.querySelector('#login-form');
const updateStatus = document.querySelector('#update-status');
let refreshCount = 0;
let refreshTimer;

async function fetchJson(path, query = {}) {
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, {
    headers: {Authorization: `Bearer ${sessionStorage.token}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), {status: response.status});
  return body;
}

function showLogin(errorText) {
  sessionStorage.removeItem('token');
  main.replaceChildren();
  document.querySelector('#login-error').textContent = errorText;
  loginForm.hidden = false;
}

async function refreshView() {
  clearTimeout(refreshTimer);
  if (!sessionStorage.token) return showLogin('');
  loginForm.hidden = true;
  const refreshIndex = ++refreshCount;
  const route = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const result = await (VIEWS.get(route.view) ?? renderOverview)(fetchJson, route)
      .catch((error) => error);
  if (refreshIndex !== refreshCount) return;
  if (result.status === 401) return showLogin('The monitor refused this token.');

  const hasFailed = result instanceof Error;
  updateStatus.className = hasFailed ? 'error' : '';
  updateStatus.textContent = hasFailed ? `Out of date: ${result.message}` :
                                         `Updated ${new Date().toLocaleTimeString('sv')}`;
  // Replacing the elements would clear a selection that the operator is about to copy.
  const isSelecting = !getSelection().isCollapsed && main.contains(getSelection().anchorNode);
  if (!hasFailed && !isSelecting) main.replaceChildren(...[result].flat(Infinity));
  refreshTimer = setTimeout(refreshView, REFRESH_INTERVAL_MS);
}

loginForm.addEventListener('submit', (event) => {
  event.preventDefault();
  sessionStorage.token = document.querySelector('#token').value.trim();
  loginForm.reset();
  refreshView();
});
document.querySelector('#call-form').addEventListener('submit', (event) => {
  event.preventDefault();
  location.hash = new URLSearchParams({view: 'call', name: document.querySelector('#call-name').value});
});
addEventListener('hashchange', () => {
  main.replaceChildren();
  refreshView();
});
refreshView();
