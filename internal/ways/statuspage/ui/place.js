// Keeps the reader's place in each entry of the tab's history. A view is drawn only once its
// answer has come, which is too late for the browser to find the place by itself.

import { byId } from "./dom.js";
import { focusedIn, focusOn } from "./focus.js";

// Safari refuses frequent writes to the history.
const scrollRestMs = 400;

const topOfFocus = () => document.activeElement.getBoundingClientRect().top;

// keepPlaces takes a function that returns what else is to be kept of the view, or undefined if it is not drawn yet.
export function keepPlaces(viewState) {
  history.scrollRestoration = "manual";
  const save = () => {
    const view = viewState();
    if (view) history.replaceState({ ...view, top: scrollY, focus: focusedIn(byId("result")), focusTop: topOfFocus() }, "");
  };
  let timer;
  addEventListener("scroll", () => {
    clearTimeout(timer);
    timer = setTimeout(save, scrollRestMs);
  });
  // A click has had its effect on the view by now, and has not yet followed its link.
  addEventListener("click", save);
  addEventListener("submit", save, true);
}

// returnTo goes by the link that was followed, if it is still there, since rows and notices above it come and go.
export function returnTo({ top, focus, focusTop }) {
  scrollTo(0, top);
  focusOn(byId("result"), focus);
  if (focus && focusedIn(byId("result")) === focus) scrollBy(0, topOfFocus() - focusTop);
}
