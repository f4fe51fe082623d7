/**
 * A node's HTTP API. {@link nearjoin.server.api.http.Router} maps a method and path to the access
 * that it needs and a handler; {@link nearjoin.server.api.http.ApiServer} runs it on Jetty, within
 * fixed limits. The endpoints are thin: they translate between JSON and the node.
 */
package nearjoin.server.api;
