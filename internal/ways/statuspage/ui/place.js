// Keeps the reader's place in each entry of the tab's history. A view is drawn only once its
// answer has come, which is too late for the browser to find the place by itself.

import { byId } from "./dom.js";
import { focusedIn, focusOn } from "./focus.js";

// Safari refuses frequent writes to the history.
const scrollRestMs = 400;

// keepPlaces takes a function that returns what else is to be kept of the view, or undefined if it is not drawn yet.
export function keepPlaces(viewState) {
  history.scrollRestoration = "manual";
  const save = () => {
    const view = viewState();
    if (view) history.replaceState({ ...view, top: scrollY, focus: focusedIn(byId("result")) }, "");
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

export function returnTo({ top, focus }) {
  scrollTo(0, top);
  focusOn(byId("result"), focus);
}
