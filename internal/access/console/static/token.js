// The token is kept in sessionStorage alone: it ends with the tab, and unlike a cookie it is
// never sent with a request that another site has made.

export const token = sessionStorage.getItem('token');

const $ = id => document.getElementById(id);

// askForToken never returns. A new token starts the page afresh, so nothing that the old one saw stays on show.
export function askForToken(refusal) {
  sessionStorage.removeItem('token');
  $('refusal').textContent = token ? refusal : '';
  if (!$('sign-in').open) $('sign-in').showModal();
  return new Promise(() => {});
}

$('sign-in').addEventListener('close', () => $('sign-in').showModal());
$('sign-in').addEventListener('submit', event => {
  event.preventDefault();
  sessionStorage.setItem('token', $('token').value.trim());
  location.reload();
});

$('sign-out').hidden = !token;
$('sign-out').addEventListener('click', () => {
  sessionStorage.removeItem('token');
  location.reload();
});
