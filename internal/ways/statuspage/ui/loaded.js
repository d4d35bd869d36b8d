// Says that the page has not started, once all its files have come or failed. Any browser can run this.
addEventListener("load", function () {
  var notice = document.getElementById("unsupported");
  if (!notice) return;
  notice.hidden = false;
  document.getElementById("loading").hidden = true;
});
