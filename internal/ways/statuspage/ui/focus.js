// Keeps the focus, and a finger, on what they were on while the page changes around them.

// A press that lasts longer is no tap, and must not keep news back.
const longestPressMs = 700;

// What a control does tells it apart, since its place and its words change.
const identityOf = (control) =>
  JSON.stringify([control.parentElement.nodeName, control.getAttribute("href"), { ...control.dataset }]);

// focusedIn returns the identity of the link or button that has the focus within a node, if any.
export function focusedIn(node) {
  const control = document.activeElement;
  return control?.matches("a, button") && node.contains(control) ? identityOf(control) : undefined;
}

// focusOn gives the focus to the control with an identity. If that has gone, no other in the node keeps it.
export function focusOn(node, identity) {
  if (!identity || focusedIn(node) === identity) return;
  const control = [...node.querySelectorAll("a, button")].find((candidate) => identityOf(candidate) === identity);
  if (control) control.focus({ preventScroll: true });
  else if (node.contains(document.activeElement)) document.activeElement.blur();
}

let press;
addEventListener("pointerdown", ({ target }) => { press = { target, at: performance.now() }; }, true);
for (const end of ["click", "pointercancel"]) addEventListener(end, () => { press = undefined; }, true);

export const isPressed = (node) => Boolean(press) && node.contains(press.target) && performance.now() - press.at < longestPressMs;
