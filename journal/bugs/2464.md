# 2464: Keys on the menu of assignees save an assignment

**Found by.** A reader of the page's fixes.

**How it showed.** With the focus on the menu, a letter or an arrow key assigned the cluster. The tester of the page then saw the save close the menu, and the next letters judge other clusters.

**Cause.** The menu saved on each change, and a closed menu changes with each key.

**Fix.** A choice by keys only shows a button, which saves it.

**Cost.** One more key for those who use no mouse.

**Test.** `DeliberateSavesTest.keysInTheMenuOfAssigneesOnlyChoose` failed before the fix.

Status: fixed
