// What the page shows is kept in its address, so that anything can be bookmarked or sent to a colleague.

export const chosen = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

/** The present address with these changes. `undefined` removes a part. */
export function link(changes) {
  const parts = Object.entries({ ...chosen(), ...changes }).filter(([, value]) => value !== undefined);
  return `#${new URLSearchParams(parts)}`;
}

export const go = (changes) => (location.hash = link(changes));
export const viewLink = (view) => `#${new URLSearchParams({ view })}`;
