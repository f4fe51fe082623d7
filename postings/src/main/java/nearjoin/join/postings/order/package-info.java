/**
 * The one token order that all nodes share, and the map from tokens to shards.
 *
 * <p>Any order gives the exact result, as long as every node uses the same one; a good order only
 * saves bytes. Offices send a {@link nearjoin.join.postings.order.Sample} of their tokens, each
 * owner turns its share into a {@link nearjoin.join.postings.order.FrequencyTable}, and the tables
 * make up the {@link nearjoin.join.postings.order.TokenOrder}, whose digest travels with every
 * request.
 *
 * <p>Tokens are ordered by their {@link nearjoin.join.postings.order.Tiers tier}, and then by hash.
 * The {@link nearjoin.join.postings.order.Layout} says how many shards there are, and {@link
 * nearjoin.join.postings.order.Keys} how each numbers its tokens. {@link
 * nearjoin.join.postings.order.Stems} lets one office's identifiers share a few keys.
 */
package nearjoin.join.postings.order;
