# 2119: A webhook repeats for ever after a 204 with a length

**Found by.** A tester of 46065827.

**How it showed.** A receiver answered 204 with a length, or chunked. The message was posted without end.

**Cause.** The JDK's `HttpClient` throws for such an answer, and withholds its status.

**Fix.** The post uses `HttpURLConnection`, on a virtual thread that is interrupted at the deadline.

**Considered.** Matching the exception's text would break with the JDK's wording.

**Cost.** None.

**Test.** `WebhookTest.anAnswerWithoutContentIsTakenWhateverItSaysOfItsLength`.

Status: fixed
