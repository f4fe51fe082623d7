/** HTTP on Jetty: connections, routes, access, limits and the trail. It knows no endpoint. */
package nearjoin.server.api.http;
