# V65: a live call's page crashed the dashboard on a phone

**Found by** an independent tester, with Chromium's mobile emulation: a blank page with React's error 185. A narrow desktop window did not show it.

**Cause.** A tree that overflowed became vertical until `innerWidth` changed. On a phone the overflow itself widens `innerWidth`, so the two layouts alternated in each render. No error boundary existed.

**Fix.** A render can only make a tree vertical. It becomes horizontal again at a resize that gives it the width that it had needed. The tree's own width in place of `innerWidth` would loop too, with a scroll bar that only the taller layout has.
An error boundary confines any other error to its view.

**Tests.** `test_call_fits_a_phone_whose_viewport_grows_with_its_content` and `test_error_in_a_view_leaves_the_other_views_usable` fail without the fix.

**Cost.** None measured.
